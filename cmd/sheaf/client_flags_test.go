package main

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
)

func TestAddressWithASchemeIsRejected(t *testing.T) {
	flags := clientFlags{addresses: []string{"http://127.0.0.1:8000"}}
	if _, err := flags.buildConfig(); err == nil || !strings.Contains(err.Error(), "expected HOST:PORT") {
		t.Errorf("error is %v, expected one that names HOST:PORT", err)
	}
}

func TestSilentSeedErrorSuggestsAnotherAddress(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	config := client.Config{Seeds: []string{listener.Addr().String()}, DisableRetries: true, ResponseTimeout: 50 * time.Millisecond}
	if _, err := connectWithHint(t.Context(), config); err == nil || !strings.Contains(err.Error(), "--address") {
		t.Errorf("error is %v, expected one that names --address", err)
	}
}

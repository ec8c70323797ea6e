package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func TestErrorsBeforeAWriteIsSentAreRefusals(t *testing.T) {
	address, _ := startOtherCluster(t)
	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	defer unavailable.Close()
	for commandLine, expectedCause := range map[string]string{
		"put west yard speed k 1 --address " + address:                                  `field is "speed"`,
		"put west yard position k 1 --address " + unavailable.Listener.Addr().String():  "unavailable",
		"delete west yard position k --address " + unavailable.Listener.Addr().String(): "unavailable",
		"delete west yard position k --if-version 7 --address " + address:               "TIMESTAMP@ORIGIN",
		"delete west yard position k --if-key yard,note --address " + address:           "STRIP,FIELD,KEY",
	} {
		command := newRootCommand()
		command.SetArgs(strings.Fields(commandLine))
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.HasPrefix(err.Error(), "write refused: ") || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("%s: error is %v, expected a refusal with %q", commandLine, err, expectedCause)
		}
	}
}

func TestCheckedKeyMayContainAComma(t *testing.T) {
	actual, err := parseCheck(`yard,note,"a,b",7@west`)
	expected := client.Check("yard", "note", "a,b", &sheafv1.Precondition{Versions: []*sheafv1.Version{{Timestamp: 7, Origin: "west"}}})
	if err != nil || !proto.Equal(actual, expected) {
		t.Errorf("parseCheck returns %v and the error %v, expected %v", actual, err, expected)
	}
}

package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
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
	} {
		command := newRootCommand()
		command.SetArgs(strings.Fields(commandLine))
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.HasPrefix(err.Error(), "write refused: ") || !strings.Contains(err.Error(), expectedCause) {
			t.Errorf("%s: error is %v, expected a refusal with %q", commandLine, err, expectedCause)
		}
	}
}

package server

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect"
)

func TestParseOriginsNormalizesAndRejects(t *testing.T) {
	actual, err := ParseOrigins("https://Console.example:443/, http://localhost:8080,http://[::1]:80")
	if expected := []string{"https://console.example", "http://localhost:8080", "http://[::1]"}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("origins are %q with the error %v, expected %q", actual, err, expected)
	}
	for _, list := range []string{"*", "null", "console.example", "https://*.example", "https://a.example/path", "https://user@a.example", "ftp://a.example", "https://a.example,", "https://"} {
		if origins, err := ParseOrigins(list); err == nil {
			t.Errorf("%q gave %q, expected an error", list, origins)
		}
	}
}

func TestOnlyAllowedOriginsGetCORSHeaders(t *testing.T) {
	const allowed = "https://console.example"
	for _, testCase := range []struct {
		allowedOrigins       []string
		method, host, origin string
		expectedStatus       int
		expectedOrigin       string
	}{
		{[]string{allowed}, http.MethodOptions, "localhost", allowed, http.StatusNoContent, allowed},
		{[]string{allowed}, http.MethodPost, "localhost", allowed, http.StatusOK, allowed},
		{[]string{allowed}, http.MethodPost, "console.example", allowed, http.StatusForbidden, allowed},
		{[]string{allowed}, http.MethodPost, "localhost", allowed + ".invalid", http.StatusForbidden, ""},
		{[]string{allowed}, http.MethodPost, "localhost", "http://localhost:1", http.StatusOK, ""},
		{nil, http.MethodOptions, "localhost", allowed, http.StatusForbidden, ""},
	} {
		s := &Server{allowedOrigins: testCase.allowedOrigins, errorWriter: connect.NewErrorWriter()}
		s.metrics = newMetrics(s, nil)
		request := httptest.NewRequestWithContext(t.Context(), testCase.method, "http://"+testCase.host+"/", nil)
		request.Header.Set("Origin", testCase.origin)
		response := httptest.NewRecorder()
		s.allowCrossOrigin(s.rejectForeignRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))).ServeHTTP(response, request)
		if origin := response.Header().Get("Access-Control-Allow-Origin"); response.Code != testCase.expectedStatus || origin != testCase.expectedOrigin {
			t.Errorf("%+v gave status %d and the allowed origin %q", testCase, response.Code, origin)
		}
	}
}

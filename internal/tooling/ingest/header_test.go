package ingest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func TestHeaderGoesToOneOrigin(t *testing.T) {
	sources := []Source{"https://a.example/1", "https://A.example:443/2", "vehicles.pb", "http://a.example/3"}
	headers, err := AssignHeaders([]string{"https://a.example X-Key: a secret", "User-Agent: twin"}, sources)
	withKey := http.Header{"X-Key": {"a secret"}, "User-Agent": {"twin"}}
	if difference := cmp.Diff(map[Source]http.Header{sources[0]: withKey, sources[1]: withKey, sources[3]: {"User-Agent": {"twin"}}}, headers); difference != "" {
		t.Error(difference, err)
	}
	if headers, err := AssignHeaders([]string{"X-Key: secret"}, sources[:3]); headers[sources[1]].Get("X-Key") != "secret" {
		t.Errorf("the headers are %v with the error %v, expected the key for the only origin", headers, err)
	}
	for argument, expected := range map[string]string{
		"X-Key: secret":                     "without an origin",
		"https://b.example X-Key: secret":   "expected one of",
		"https://a.example/1 X-Key: secret": "without a path",
		"https://a.example secret":          "no colon",
	} {
		if _, err := AssignHeaders([]string{argument}, sources); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("the error for %q is %v, expected %q and no value", argument, err, expected)
		}
	}
}

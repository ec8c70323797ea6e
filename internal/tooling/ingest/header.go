package ingest

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// publicHeaderNames hold no credential, so every origin may get them.
var publicHeaderNames = []string{"Accept", "Accept-Encoding", "Accept-Language", "Cache-Control", "User-Agent"}

// getOrigin returns the scheme, the host and any port other than the default, or "" for a file or an invalid URL.
func (s Source) getOrigin() string {
	parsed, err := url.Parse(string(s))
	if err != nil || !s.IsURL() {
		return ""
	}
	defaultPort := map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme]
	return parsed.Scheme + "://" + strings.TrimSuffix(strings.ToLower(parsed.Host), defaultPort)
}

// AssignHeaders returns the HTTP headers for each of sources, given the values of --header: '[ORIGIN ]NAME: VALUE'.
// It refuses to send a header that may be a credential to several origins. No error includes a header's value.
func AssignHeaders(arguments []string, sources []Source) (map[Source]http.Header, error) {
	headers, headersByOrigin := map[Source]http.Header{}, map[string]http.Header{}
	for _, source := range sources {
		if origin := source.getOrigin(); origin != "" {
			if headersByOrigin[origin] == nil {
				headersByOrigin[origin] = http.Header{}
			}
			headers[source] = headersByOrigin[origin]
		}
	}
	allOrigins := slices.Sorted(maps.Keys(headersByOrigin))
	for _, argument := range arguments {
		origins := allOrigins
		if prefix, rest, _ := strings.Cut(argument, " "); Source(prefix).IsURL() {
			origin := Source(prefix).getOrigin()
			if parsed, _ := url.Parse(prefix); headersByOrigin[origin] == nil || strings.Trim(parsed.RequestURI(), "/") != "" {
				return nil, fmt.Errorf("--header begins with %s, expected one of the URLs' origins %q without a path", Source(prefix), allOrigins)
			}
			origins, argument = []string{origin}, rest
		}
		name, value, hasValue := strings.Cut(argument, ":")
		if !hasValue {
			return nil, errors.New("--header has no colon, expected '[ORIGIN ]NAME: VALUE'")
		}
		name = http.CanonicalHeaderKey(strings.TrimSpace(name))
		if len(origins) > 1 && !slices.Contains(publicHeaderNames, name) {
			return nil, fmt.Errorf("a --header without an origin would go to all of %q; name the one that it is for, as in --header '%s NAME: VALUE'", origins, origins[0])
		}
		for _, origin := range origins {
			headersByOrigin[origin].Add(name, strings.TrimSpace(value))
		}
	}
	return headers, nil
}

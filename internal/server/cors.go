package server

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// preflightMaxAge is the longest time, in seconds, for which Chromium caches the answer to a preflight request.
const preflightMaxAge = "7200"

// exposedHeaders are the response headers that a page may read, for Connect and for gRPC-Web.
var exposedHeaders = strings.Join([]string{
	sheafv1.OwnerHeader, sheafv1.EpochHeader, sheafv1.NotOwnerHeader, sheafv1.OutcomeHeader, sheafv1.ClusterIDHeader, sheafv1.ClusterOriginHeader,
	sheafv1.ForwardedClaimHeader, sheafv1.WatchStartHeader,
	sheafv1.MinProducerStampHeader, sheafv1.ExpiryAgeHeader, "Grpc-Status", "Grpc-Message", "Grpc-Status-Details-Bin",
}, ", ")

// ParseOrigins returns the origins of a comma-separated list, in the form in which a browser sends them.
func ParseOrigins(list string) (origins []string, err error) {
	if list == "" {
		return nil, nil
	}
	defaultPorts := map[string]string{"http": ":80", "https": ":443"}
	for entry := range strings.SplitSeq(list, ",") {
		origin := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(entry)), "/")
		parsed, err := url.Parse(origin)
		if err != nil || defaultPorts[parsed.Scheme] == "" || parsed.Hostname() == "" || origin != parsed.Scheme+"://"+parsed.Host || strings.Contains(origin, "*") {
			return nil, fmt.Errorf("origin is %q, expected http://HOST[:PORT] or https://HOST[:PORT] with no path or wildcard", entry)
		}
		origins = append(origins, strings.TrimSuffix(origin, defaultPorts[parsed.Scheme]))
	}
	return origins, nil
}

// allowCrossOrigin lets the pages of the allowed origins read responses, and answers their preflight requests,
// which carry no token. It grants no permission: each call still needs one.
func (s *Server) allowCrossOrigin(next http.Handler) http.Handler {
	if len(s.allowedOrigins) == 0 {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header, origin := writer.Header(), request.Header.Get("Origin")
		header.Add("Vary", "Origin")
		if slices.Contains(s.allowedOrigins, origin) {
			header.Set("Access-Control-Allow-Origin", origin)
			if request.Method == http.MethodOptions {
				header.Set("Access-Control-Allow-Methods", "GET, POST")
				header.Set("Access-Control-Allow-Headers", strings.Join(request.Header.Values("Access-Control-Request-Headers"), ", "))
				header.Set("Access-Control-Max-Age", preflightMaxAge)
				writer.WriteHeader(http.StatusNoContent)
				return
			}
			header.Set("Access-Control-Expose-Headers", exposedHeaders)
		}
		next.ServeHTTP(writer, request)
	})
}

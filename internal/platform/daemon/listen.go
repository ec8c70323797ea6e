package daemon

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// getListenAddress returns a loopback address unchanged, and any other as its port on all interfaces:
// behind address translation, the host that peers use is not an address of this machine.
func getListenAddress(address string) string {
	_, port, err := net.SplitHostPort(address)
	if err != nil || topology.IsLoopbackAddress(address) {
		return address
	}
	return ":" + port
}

// startProfileServer serves Go's profiles. They need no token, so only local callers may reach them.
func startProfileServer(address string) (*http.Server, error) {
	if !topology.IsLoopbackAddress(address) {
		return nil, fmt.Errorf("--pprof-address is %q, expected a loopback host and a port, such as 127.0.0.1:6060", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on --pprof-address: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	profiler := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		// A web page can reach a loopback port by rebinding its own host name.
		if !topology.IsLoopbackAddress(request.Host) {
			http.Error(response, "expected a loopback address in the Host header", http.StatusForbidden)
			return
		}
		routes.ServeHTTP(response, request)
	})}
	go func() { _ = profiler.Serve(listener) }() // returns when the caller closes profiler
	return profiler, nil
}

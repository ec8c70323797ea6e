package dev

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/web"
)

// maxFaultRequestBytes is ample for an action and a tile name.
const maxFaultRequestBytes = 4096

// newHandler serves the dashboard, passes its API calls to a healthy node, and takes its faults.
func newHandler(faults *faultInjector, credentialsDirectory string) (http.Handler, error) {
	var faultHandler http.Handler = http.HandlerFunc(faults.handleFault)
	if credentialsDirectory != "" {
		// The nodes' token hashes decide, because the directory need not hold write.token.
		loaded, err := credentials.LoadNode(credentialsDirectory, faults.network.File.ClusterID, faults.network.Nodes[0].Name)
		if err != nil {
			return nil, err
		}
		faultHandler = requireWriteToken(loaded, faultHandler)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", web.NewHandler())
	mux.Handle("POST /dev/faults", faultHandler)
	proxy := newProxy(faults)
	for _, path := range []string{sheafv1connect.SheafServiceGetTopologyProcedure, sheafv1connect.SheafServiceGetClusterStatusProcedure, "/forward/"} {
		mux.Handle("POST "+path, proxy)
	}
	return requireLoopbackHost(http.NewCrossOriginProtection().Handler(mux)), nil
}

func newProxy(faults *faultInjector) http.Handler {
	return &httputil.ReverseProxy{
		Transport: faults.cluster.Transport(),
		Rewrite: func(request *httputil.ProxyRequest) {
			target, _ := url.Parse(faults.selectObserver().URL()) // The address passed validation.
			request.SetURL(target)
			request.Out.Header.Del("Origin") // Checked here, and foreign to the node.
		},
		ModifyResponse: func(response *http.Response) error {
			response.Header.Set("Sheaf-Dev", "1") // Tells the page to show the fault controls.
			return nil
		},
		ErrorHandler: func(writer http.ResponseWriter, request *http.Request, err error) {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, err))
		},
	}
}

// requireLoopbackHost stops DNS rebinding, in which another site's page becomes same-origin.
func requireLoopbackHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if host := (&url.URL{Host: request.Host}).Hostname(); !topology.IsLoopbackAddress(net.JoinHostPort(host, "0")) {
			http.Error(writer, fmt.Sprintf("header Host is %.80q, expected localhost or a loopback address", request.Host), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func requireWriteToken(authorizer *credentials.Node, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if authorizer.Authorize(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")) < credentials.AccessWrite {
			http.Error(writer, "faults need the write token: open the dashboard in a new tab and enter write.token", http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (f *faultInjector) handleFault(writer http.ResponseWriter, request *http.Request) {
	var fault struct{ Action, Tile string }
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxFaultRequestBytes)).Decode(&fault); err != nil {
		http.Error(writer, fmt.Sprintf(`expected {"action": ..., "tile": ...}: %v`, err), http.StatusBadRequest)
		return
	}
	message, err := f.applyFault(request.Context(), fault.Action, fault.Tile)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	fmt.Fprintln(writer, message)
}

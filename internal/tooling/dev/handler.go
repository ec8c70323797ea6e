package dev

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/web"
)

const (
	faultsPath = "/dev/faults"
	// maxFaultMessageBytes is ample for a Fault and for its response.
	maxFaultMessageBytes = 4096
	// A call that has lasted for livenessInterval checks the observer, which must answer within livenessTimeout.
	livenessInterval = 200 * time.Millisecond
	livenessTimeout  = time.Second
)

// newHandler serves the dashboard, passes its API calls to a healthy node, and takes its faults.
func newHandler(faults *faultInjector, credentialsDirectory string) (http.Handler, error) {
	authorizer := new(credentials.Node) // The zero value permits everything.
	if credentialsDirectory != "" {
		// The nodes' token hashes decide, because the directory need not hold write.token.
		var err error
		if authorizer, err = credentials.LoadNode(credentialsDirectory, faults.network.File.ClusterID, faults.network.Nodes[0].Name); err != nil {
			return nil, err
		}
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", web.NewHandler())
	mux.Handle("GET "+faultsPath, requireAccess(authorizer, access.RoleRead, faults.handleActiveFaults))
	mux.Handle("POST "+faultsPath, requireAccess(authorizer, access.RoleWrite, faults.handleFault))
	for _, path := range []string{
		sheafv1connect.SheafServiceGetTopologyProcedure, sheafv1connect.SheafServiceGetTopologyFileProcedure,
		sheafv1connect.SheafServiceGetTileLinksProcedure, sheafv1connect.SheafServiceFindOverlapsProcedure,
		sheafv1connect.SheafServiceGetClusterStatusProcedure, sheafv1connect.SheafServiceReadOverlapProcedure,
		sheafv1connect.SheafServiceGetDisagreementsProcedure,
	} {
		mux.HandleFunc("POST "+path, faults.handleCall)
	}
	return requireLoopbackHost(http.NewCrossOriginProtection().Handler(mux)), nil
}

// handleCall passes an API call to the observer. It fails the call if the observer is frozen.
func (f *faultInjector) handleCall(writer http.ResponseWriter, request *http.Request) {
	writeError := func(writer http.ResponseWriter, request *http.Request, err error) {
		_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, err))
	}
	observer := f.selectObserver()
	if observer == nil {
		writeError(writer, request, errNoObserver)
		return
	}
	target, _ := url.Parse(observer.URL()) // The address passed validation.
	proxy := &httputil.ReverseProxy{
		Transport:    f.cluster.Transport(),
		ErrorHandler: writeError,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Header.Del("Origin") // Checked here, and foreign to the node.
		},
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	go func() { cancel(f.monitorObserver(ctx, observer)) }()
	proxy.ServeHTTP(writer, request.WithContext(ctx))
}

// monitorObserver returns when ctx ends, or when observer does not answer a liveness check, in which case another node
// replaces it. That finds a node which something other than a Fault has stopped.
func (f *faultInjector) monitorObserver(ctx context.Context, observer *localcluster.Node) error {
	checker := &http.Client{Transport: f.cluster.Transport(), Timeout: livenessTimeout}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(livenessInterval):
		}
		// The check outlives the call, which the page may abandon sooner. A static file needs no token and no work of the node.
		response, err := checker.Head(observer.URL() + "/icon.svg")
		if err != nil {
			f.selectObserver(observer)
			return fmt.Errorf("node %s does not answer: %w", observer.Name(), err)
		}
		response.Body.Close()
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

func requireAccess(authorizer *credentials.Node, required access.Role, next http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		bearer := strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
		// Only the nodes can check a named token. It permits no fault, but must not make the dashboard ask for another.
		_, isNamed := access.ParseBearer(bearer)
		switch role := authorizer.Authorize(bearer); {
		case role >= required:
			next(writer, request)
		case required == access.RoleRead && !isNamed:
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, "expected the read or write token", http.StatusUnauthorized)
		default:
			http.Error(writer, "faults need write.token: pass it in --credentials, or with the dashboard's Token button", http.StatusForbidden)
		}
	})
}

func (f *faultInjector) handleActiveFaults(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(writer).Encode(f.listActiveFaults())
}

func (f *faultInjector) handleFault(writer http.ResponseWriter, request *http.Request) {
	var fault Fault
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxFaultMessageBytes)).Decode(&fault); err != nil {
		http.Error(writer, fmt.Sprintf(`expected {"action": ..., "tile": ...}: %v`, err), http.StatusBadRequest)
		return
	}
	message, err := f.applyFault(request.Context(), fault)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		return
	}
	writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	fmt.Fprintln(writer, message)
}

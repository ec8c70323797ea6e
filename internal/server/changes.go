package server

import (
	"net/http"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// addChangeRoutes passes handle the procedures of sheaf.v1.ChangeService, which no node serves yet.
func (s *Server) addChangeRoutes(handle func(string, callKind, http.Handler), _ connect.HandlerOption) {
	handle(sheafv1connect.ChangeServiceStreamChangesProcedure, serverStreamCall, http.HandlerFunc(s.handleUnknownMethod))
	handle(sheafv1connect.ChangeServiceForwardChangesProcedure, bidiStreamCall, http.HandlerFunc(s.handleUnknownMethod))
}

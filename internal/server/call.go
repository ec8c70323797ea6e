package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
	"github.com/sarnhold-transit/sheafstore/internal/server/arrival"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

type callKind uint8

const (
	unaryCall callKind = iota
	// surveyCall is a server stream that ends by itself.
	surveyCall
	// serverStreamCall and bidiStreamCall last as long as the client likes.
	serverStreamCall
	bidiStreamCall
)

const (
	// maxDecodingDelay is about the time in which one core commits the largest request.
	maxDecodingDelay = 50 * time.Millisecond
	// decodingSlotTimeout leaves a write that has waited for its decoding the commit timeout, within writeTimeout.
	decodingSlotTimeout = 800 * time.Millisecond
)

var errDecodingOverload = &node.Error{Code: node.CodeResourceExhausted, IsRefused: true, Message: fmt.Sprintf("the node is overloaded: a large request has waited %v for its decoding; retry later", decodingSlotTimeout)}

// call is the HTTP exchange below one RPC. Connect does not expose it, so it travels in the context.
type call struct {
	writer  *corkedWriter
	request *http.Request
	body    *meteredBody
	// gzipBody is nil unless it is the source of body.
	gzipBody *gzipBody
	// responseMemory is nil until the call holds a part of limits.responseBytes.
	responseMemory *quota.Account
	// unreservedBytes is the part of the response that responseMemory does not count.
	unreservedBytes int
	// arrivals dates the messages of body. Only the goroutine of the handler may use it.
	arrivals *arrival.Meter
	// streamID is that of a bidirectional stream over HTTP/2, and otherwise 0.
	streamID uint32
	// arrivalTime is that of a unary call's request, and otherwise zero. The goroutines that relay a write read it too.
	arrivalTime time.Time
	// reservedBytes is what the call holds of callBytes, which is limits.callBytes.
	callBytes     *quota.Limit
	reservedBytes int
	// authorization and forwardMode are request headers, which goroutines may read after the call has ended.
	authorization, forwardMode string
	// isForJSON is set if the client gets the response in JSON, from this node or from the one that has forwarded the call.
	isForJSON bool
}

func (c *call) mayForward() bool { return c.forwardMode == "" }

// reserveBytes counts size further bytes until the call ends. Only the goroutine of the handler may call it.
func (c *call) reserveBytes(size int) error {
	err := c.callBytes.Extend(c.reservedBytes, size)
	if err == nil {
		c.reservedBytes += size
	}
	return err
}

// reserveRequest counts a decoded request in place of the body, for a call that may last.
func (c *call) reserveRequest(message proto.Message) error {
	c.body.endMessage()
	size, err := codec.MeasureRequest(message)
	if err != nil {
		return err
	}
	return c.reserveBytes(size)
}

// measureHeaders approximates the memory of a request's headers.
func measureHeaders(request *http.Request) int {
	const fieldOverheadBytes = 64
	size := 2 * len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			size += fieldOverheadBytes + len(name) + len(value)
		}
	}
	return size
}

// newAccount returns a share of memory that the call loses if its client stops reading.
func (c *call) newAccount(memory *quota.Memory) *quota.Account {
	account := memory.NewAccount(c.writer.progress.Load, c.writer.interrupt)
	if isJSON(c.request) {
		account.Weight = codec.JSONExpansion
	}
	return account
}

// newForwardCall prepares to forward the call of ctx to the owner of tile.
func (s *Server) newForwardCall(ctx context.Context, tile *owners.Tile) forward.Call {
	return forward.Call{Forwarder: s.forwarder, Tile: tile, Authorization: getCall(ctx).authorization, IsForJSON: getCall(ctx).isForJSON}
}

type callContextKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callContextKey{}).(*call) }

// admitCall applies the limits on calls and on request bodies, and puts a call in the context.
func (s *Server) admitCall(kind callKind, next http.Handler) http.Handler {
	calls := s.limits.streams
	if kind == unaryCall {
		calls = s.limits.unaryCalls
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := checkContentType(kind, request); err != nil {
			markRefused(writer, request)
			http.Error(writer, err.Error(), http.StatusUnsupportedMediaType)
			return
		}
		connection := getConnection(request.Context())
		if request.ProtoMajor > 1 {
			connection.isEnabled.Store(true)
		}
		if kind >= serverStreamCall {
			if err := connection.quota.BeginStream(); err != nil {
				s.refuseRequest(writer, request, err)
				return
			}
			defer connection.quota.EndStream()
			// nginx otherwise holds a response back until it fills a buffer.
			writer.Header().Set("X-Accel-Buffering", "no")
		}
		if err := calls.Reserve(1); err != nil {
			s.refuseRequest(writer, request, err)
			return
		}
		if request.ProtoMajor > 1 {
			connection.quota.AddUnadmittedCalls(-1)
			defer connection.quota.AddUnadmittedCalls(1)
		}
		current := &call{writer: &corkedWriter{ResponseWriter: writer, endDecoding: func() {}, mayOmitHeaders: mayOmitHeaders(request)}, callBytes: s.limits.callBytes}
		current.authorization, current.forwardMode = request.Header.Get("Authorization"), request.Header.Get(sheafv1.ForwardHeader)
		current.isForJSON = isJSON(request) || request.Header.Get(peer.JSONHeader) != ""
		if kind == bidiStreamCall {
			current.streamID = getStreamID(request)
		}
		current.arrivals = meterArrival(request)
		current.body = &meteredBody{source: request.Body, maxBytes: s.limits.getRequestLimit(request), quota: s.limits.receivingBytes, writer: current.writer, hasDeadline: true}
		if current.gzipBody = newGzipBody(request, s.limits.receivingBytes.Limit, current.body.maxBytes); current.gzipBody != nil {
			current.body.source, current.gzipBody.onMessage = current.gzipBody, current.body.startDeadline
		}
		current.request = request.WithContext(context.WithValue(request.Context(), callContextKey{}, current))
		defer func() {
			current.body.account.Close()
			current.gzipBody.releaseMessage()
			current.writer.finish()
			current.responseMemory.Close()
			current.callBytes.Release(current.reservedBytes)
			calls.Release(1)
		}()

		if err := current.reserveBytes(callOverheadBytes + measureHeaders(request)); err != nil {
			s.refuseRequest(writer, request, err)
			return
		}
		requester := getCaller(request.Context())
		if kind == bidiStreamCall && request.ProtoMajor > 1 {
			current.request.Body, current.body.stream = current.body, requester.stream
		} else if size, err := current.bufferBody(); err != nil {
			s.refuseRequest(writer, request, err)
			return
		} else if err := requester.reauthorize(); err != nil {
			s.refuseRequest(writer, request, err)
			return
		} else if kind == unaryCall && size > largeMessageBytes {
			if current.writer.endDecoding, err = s.beginDecoding(); err != nil {
				s.refuseRequest(writer, request, err)
				return
			}
			defer current.writer.endDecoding()
		} else if kind == bidiStreamCall {
			// Connect refuses a bidirectional stream over HTTP/1, which is safe once its requests have all arrived.
			current.request.ProtoMajor = 2
		}
		if kind == unaryCall {
			current.arrivalTime = current.arrivals.GetArrivalTime()
		}
		if requester.stream != nil {
			defer requester.stream.interruptAtRevocation(current)()
		}
		// Connect rejects malformed requests without calling a handler, so a write counts as refused
		// until its handler says otherwise.
		if strings.HasPrefix(request.URL.Path, sheafv1connect.SheafServiceWriteProcedure) {
			markRefused(writer, request)
		}
		next.ServeHTTP(current.writer, current.request)
	})
}

// beginDecoding waits until a large unary request may be decoded, for which Connect copies it. Such a request has no
// flow control, so it also waits briefly for the pending writes; refusing it afterwards would waste its decoding.
func (s *Server) beginDecoding() (end func(), _ error) {
	select {
	case s.decodingSlots <- struct{}{}:
	case <-time.After(decodingSlotTimeout):
		return nil, errDecodingOverload
	}
	for deadline := time.Now().Add(maxDecodingDelay); s.limits.pendingWriteBytes.Usage.Load() >= s.limits.sharedPendingBytes/2 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return sync.OnceFunc(func() { <-s.decodingSlots }), nil
}

// checkContentType explains two common mistakes with curl, which Connect answers with an empty body.
func checkContentType(kind callKind, request *http.Request) error {
	switch contentType := request.Header.Get("Content-Type"); {
	case kind != unaryCall && strings.HasPrefix(contentType, "application/json"):
		return errors.New("this method is a stream: expected Content-Type application/connect+json, and a prefix of five bytes (0 and the big-endian length) before each message")
	case contentType == "application/x-www-form-urlencoded":
		return errors.New("the request is a form, expected the header \"Content-Type: application/json\"")
	default:
		return nil
	}
}

// getRequestLimit returns the size limit of one message of the request.
func (l *limits) getRequestLimit(request *http.Request) int {
	switch request.URL.Path {
	case sheafv1connect.SheafServiceApplyTopologyProcedure:
		return l.applyRequestBytes
	case sheafv1connect.RestoreServiceStepRestoreProcedure, sheafv1connect.RestoreServiceRestoreTileProcedure:
		return maxTopologyRequestBytes
	case sheafv1connect.ChangeServiceStreamChangesProcedure:
		return maxChangesRequestBytes
	default:
		return codec.MaxRequestBytes
	}
}

// bufferBody reads the call's only request, within the size limit and transferTimeout.
func (c *call) bufferBody() (size int, _ error) {
	limit, errTooLarge := int64(c.body.maxBytes), codec.ErrRequestTooLarge
	if isApply := c.request.URL.Path == sheafv1connect.SheafServiceApplyTopologyProcedure; isApply || limit != codec.MaxRequestBytes {
		message := fmt.Sprintf("the request size exceeds the limit of %d bytes", limit)
		if isApply {
			message += "; compress the file with gzip, as this release's sheaf does, or raise GOMEMLIMIT"
		}
		errTooLarge = &node.Error{Code: node.CodeInvalidArgument, IsRefused: true, Message: message}
	}
	if isEnveloped(c.request) {
		limit += envelope.PrefixBytes
	} else if c.request.URL.Path == sheafv1connect.ForwardServiceForwardWritesProcedure {
		limit += forward.BatchOverheadBytes
	}
	if c.request.ContentLength > limit {
		return 0, errTooLarge
	}
	parts, size, err := readParts(c.body, int(limit)+1, nil)
	if err != nil {
		return 0, err
	}
	c.gzipBody.releaseMessage()
	if int64(size) > limit {
		return 0, errTooLarge
	}
	c.request.Body = io.NopCloser(&parts)
	return size, nil
}

// reserveResponse accounts for about size further bytes of the response until the call ends.
func (s *Server) reserveResponse(ctx context.Context, size int) error {
	current := getCall(ctx)
	if current.unreservedBytes += size; current.unreservedBytes < minCountedBytes {
		return nil
	}
	if size, current.unreservedBytes = current.unreservedBytes, 0; current.responseMemory == nil {
		current.responseMemory = current.newAccount(s.limits.responseBytes)
	}
	if err := current.responseMemory.Reserve(size); err != nil {
		return err
	}
	current.responseMemory.RecordProgress() // A forwarded response is reserved as it arrives.
	return nil
}

// isEnveloped reports whether each message of the request has a prefix of envelope.PrefixBytes.
func isEnveloped(request *http.Request) bool {
	return isGRPC(request) || strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
}

func isJSON(request *http.Request) bool {
	return strings.Contains(request.Header.Get("Content-Type"), "json")
}

func isGRPC(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc")
}

// markRefused declares that the request had no effect. gRPC clients look for the metadata of an
// error in the trailers, so they get it there too.
func markRefused(writer http.ResponseWriter, request *http.Request) {
	if isGRPCRetry(request) {
		return // An earlier attempt may have committed.
	}
	writer.Header().Set(sheafv1.OutcomeHeader, sheafv1.OutcomeRefused)
	if isGRPC(request) {
		writer.Header().Set(http.TrailerPrefix+sheafv1.OutcomeHeader, sheafv1.OutcomeRefused)
	}
}

func (c *call) clearRefused() {
	c.writer.Header().Del(sheafv1.OutcomeHeader)
	c.writer.Header().Del(http.TrailerPrefix + sheafv1.OutcomeHeader)
}

// refuseRequest fails a request that has not reached its handler, in the caller's protocol.
func (s *Server) refuseRequest(writer http.ResponseWriter, request *http.Request, err error) {
	converted := toConnectError(err)
	s.metrics.countFailure(request.Pattern, converted.Code())
	if !strings.HasPrefix(request.URL.Path, sheafv1connect.SheafServiceWriteProcedure) || !mayCommitInLaterAttempt(request, err, "") {
		markRefused(writer, request)
	}
	discardBody(request)
	if mayOmitHeaders(request) {
		writer = headerRecorder{writer}
		defer moveTrailersToHeaders(writer.Header())
	}
	// A failure means that the client has gone.
	_ = s.errorWriter.Write(writer, request, converted)
}

func toConnectError(err error) *connect.Error {
	if converted, isConverted := errors.AsType[*connect.Error](err); isConverted {
		return converted
	}
	code, _ := codec.ClassifyError(err)
	converted := connect.NewError(code, err)
	if code == connect.CodeOutOfRange {
		codec.ConvertError(err).SetExpiryHeaders(converted.Meta())
	}
	if failure, isNodeError := errors.AsType[*node.Error](err); isNodeError && failure.IsForwardedClaim {
		converted.Meta().Set(sheafv1.ForwardedClaimHeader, "true")
	}
	if refusal, isNotOwner := errors.AsType[*codec.NotOwnerError](err); isNotOwner {
		converted.Meta().Set(sheafv1.NotOwnerHeader, "true")
		owners.SetHeaders(converted.Meta(), refusal.Owner)
	}
	return converted
}

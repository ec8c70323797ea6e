package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// claimWriterKey is the key of a tileWriter for the claims of one strip. The strip's deciding tile counts their sequences, so they
// share no producer with the other requests of the tile.
type claimWriterKey struct{ tile, strip string }

func listExclusiveFields(topology *sheafv1.GetTopologyResponse) (names []string) {
	for _, field := range topology.GetFields() {
		if field.Exclusive {
			names = append(names, field.Name)
		}
	}
	return names
}

// findClaimStrip returns "" unless writes are a claim; see WriteRequest.exclusive_strip.
func (t *routeTable) findClaimStrip(writes []*sheafv1.Write) (strip string) {
	if len(t.exclusiveFields) == 0 {
		return ""
	}
	hasOtherWrite := false
	for _, write := range writes {
		switch {
		case !slices.Contains(t.exclusiveFields, write.GetField()):
			hasOtherWrite = hasOtherWrite || !write.GetCheckOnly()
		case write.CheckOnly:
			strip = write.Strip
		default:
			return write.Strip
		}
	}
	if hasOtherWrite {
		return ""
	}
	return strip
}

// fieldRoutes holds, for each field written at one tile, whether its claims have writers of their own. Two writers do not order
// their requests, so a field that was written while the client did not know it to be exclusive stays with the tile's ordinary writer.
type fieldRoutes struct {
	mutex             sync.Mutex
	isSeparateByField map[string]bool
	// formerlySeparateFields lists those that have moved to the ordinary writer, because they were removed.
	formerlySeparateFields []string
}

// routeClaim takes a request with the tile's ordinary writer. It replaces that, or sets isSharedClaim, if writes are a claim.
func (c *Client) routeClaim(request *writeRequest, writes []*sheafv1.Write) error {
	routes := &request.writer.fieldRoutes
	routes.mutex.Lock()
	defer routes.mutex.Unlock()
	// The table is loaded under the mutex, so that no call decides by an older one than an earlier call has.
	table := c.router.table.Load()
	strip := table.findClaimStrip(writes)
	sharedField, separateField, hasUnroutedField := "", "", false
	for index := 0; strip != "" && index < len(writes); index++ {
		switch isSeparate, isRouted := routes.isSeparateByField[writes[index].GetField()]; {
		case writes[index].GetCheckOnly():
		case !isRouted:
			hasUnroutedField = hasUnroutedField || !table.isOrdinaryChange(writes[index])
		case isSeparate:
			separateField = writes[index].GetField()
		default:
			sharedField = writes[index].GetField()
		}
	}
	// A request that is probably invalid must not leave an exclusive field with the ordinary writer.
	if sharedField != "" && (separateField != "" || hasUnroutedField) {
		if index := slices.IndexFunc(writes, table.isOrdinaryChange); index >= 0 {
			c.router.requestRefresh()
			return newCodedError(connect.CodeInvalidArgument, "the request writes an exclusive field and field %q, which is not exclusive "+
				"in generation %d of the topology; write them in separate requests", writes[index].GetField(), table.topology.GetGeneration())
		}
	}
	if sharedField != "" && separateField != "" {
		return newCodedError(connect.CodeAborted, "this client wrote field %q before it knew the field to be exclusive, and cannot order "+
			"a request that also writes field %q; write them in separate requests, or connect a new client", sharedField, separateField)
	}
	request.isSharedClaim, request.claimStrip = sharedField != "", strip
	isSeparate := strip != "" && !request.isSharedClaim
	for _, write := range writes {
		wasSeparate, isRouted := routes.isSeparateByField[write.GetField()]
		if write.GetCheckOnly() || isRouted && wasSeparate == isSeparate {
			continue
		}
		routes.isSeparateByField[write.GetField()] = isSeparate
		if wasSeparate {
			routes.formerlySeparateFields = append(routes.formerlySeparateFields, write.GetField())
		}
	}
	if isSeparate {
		request.writer = c.getClaimWriter(request.writer.route, strip)
		return nil
	}
	for index := 0; len(routes.formerlySeparateFields) > 0 && index < len(writes); index++ {
		write := writes[index]
		// The field may be exclusive again, whatever the client's topology shows.
		mayBeClaim := slices.Contains(routes.formerlySeparateFields, write.GetField()) && !write.GetCheckOnly()
		if mayBeClaim && c.getClaimWriter(request.writer.route, write.Strip).mayWriteKey(hashKey(write)) {
			return newCodedError(connect.CodeAborted, "a claim of key %q from before the removal of field %q has an unknown outcome, "+
				"and could still overwrite this request; connect a new client", write.Key, write.Field)
		}
	}
	return nil
}

// mayWriteKey reports that an unfinished or abandoned request of w may still write the key with keyHash.
func (w *tileWriter) mayWriteKey(keyHash uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	pin := w.producers.pins[keyHash]
	waiting := slices.Concat(w.queued.list(), w.bypass.deferred, w.refusingStrips.held)
	hasKey := func(request *writeRequest) bool { return slices.Contains(request.keyHashes, keyHash) }
	return pin.requestCount > 0 || pin.hasOpenAttempt() || slices.ContainsFunc(waiting, hasKey)
}

// mayBeExclusiveChange reports that write changes a field which the topology does not show to be ordinary.
func (t *routeTable) mayBeExclusiveChange(write *sheafv1.Write) bool {
	isOrdinary := func(field *sheafv1.FieldDefinition) bool { return field.Name == write.GetField() && !field.Exclusive }
	return !write.GetCheckOnly() && !slices.ContainsFunc(t.topology.GetFields(), isOrdinary)
}

// mayBeSharedClaim reports a request of the tile's ordinary writer with a field that the client's topology does not show to be ordinary.
// It decodes the request, so it serves only those that would otherwise rely on a fence.
func (r *writeRequest) mayBeSharedClaim() bool {
	if r.isCountedByFences || r.writer.exclusiveStrip != "" {
		return false
	}
	router := r.writer.client.router
	var message sheafv1.WriteRequest
	r.isCountedByFences = proto.Unmarshal(r.body, &message) == nil && !slices.ContainsFunc(message.Writes, router.table.Load().mayBeExclusiveChange)
	if !r.isCountedByFences {
		router.requestRefresh()
	}
	return !r.isCountedByFences
}

// isOrdinaryChange reports a write that makes a claim invalid, unless the topology is outdated.
func (t *routeTable) isOrdinaryChange(write *sheafv1.Write) bool {
	return !write.GetCheckOnly() && !slices.Contains(t.exclusiveFields, write.GetField())
}

func (c *Client) getClaimWriter(route *route, strip string) *tileWriter {
	key := claimWriterKey{route.tile, strip}
	writer, isCached := c.tileWriters.Load(key)
	if !isCached {
		created := newTileWriter(c, route)
		created.exclusiveStrip, created.producers.idPrefix = strip, drawProducerPrefix()
		writer, _ = c.tileWriters.LoadOrStore(key, created)
	}
	return writer.(*tileWriter)
}

// recordCountingTile takes the answer to an attempt, which shows a forwarded claim even if the client lacks the field's definition.
// Only the commit of such a claim has no session.
func (w *tileWriter) recordCountingTile(request *writeRequest, response *sheafv1.WriteResponse, err error) {
	isForwarded := err == nil && response.GetSession() == "" || err != nil && isForwardedClaim(err)
	request.isCountedElsewhere = w.exclusiveStrip == "" && (isForwarded && request.fencedRequest == nil || request.isClaimFence())
	w.producers.hasSharedClaims = w.producers.hasSharedClaims || request.isCountedElsewhere
}

func (r *writeRequest) isClaimFence() bool { return r.fencedRequest != nil && r.claimStrip != "" }

// mayBeOverwrittenAfterExpiry reports that the key with pin may have an abandoned attempt which the expiry of r does not rule out.
// The called tile expires an ID for some fields of a claim, so only a fence at the deciding tile covers the claims of its other fields.
func (r *writeRequest) mayBeOverwrittenAfterExpiry(pin keyPin) bool {
	return pin.hasOpenAttempt() || pin.unknownSequence != 0 && (r.isSharedClaim && r.claimStrip != "" || r.mayBeUnrecognizedClaim())
}

// mayBeUnrecognizedClaim reports that only the latest answer, and not the client's topology, marks r as a claim. An ordinary request
// can get that mark too, so its abandoned attempts need a fence at the called tile, and then one at the deciding tile.
func (r *writeRequest) mayBeUnrecognizedClaim() bool {
	return r.claimStrip == "" && r.isCountedElsewhere && len(r.strips) == 1
}

func isForwardedClaim(err error) bool {
	failure, isConnectError := errors.AsType[*connect.Error](err)
	return isConnectError && failure.Meta().Get(sheafv1.ForwardedClaimHeader) == "true"
}

// ResetClaims states that no holder still acts on a claim that the cluster may have lost, so that the affected strips grant claims
// again. It changes no key. onProgress may be nil.
func (c *Client) ResetClaims(ctx context.Context, onProgress func(*sheafv1.CommandProgress)) error {
	start := func(address string) (*connect.ServerStreamForClient[sheafv1.ResetClaimsResponse], error) {
		httpClient := addedServiceClient{endpointClient{c.transport, endpoint{address, true}}}
		return sheafv1connect.NewClaimServiceClient(httpClient, c.transport.formatBaseURL(address)).ResetClaims(ctx, new(sheafv1.ResetClaimsRequest))
	}
	return explainPreviousRelease(repeatCommand(ctx, c, start, adaptCallback[*sheafv1.ResetClaimsResponse](onProgress)))
}

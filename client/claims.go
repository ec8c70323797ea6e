package client

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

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

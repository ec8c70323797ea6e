package client

import (
	"context"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// fitTimeout is ample for a busy one-core node to collect and fit 400,000 overlaps.
const fitTimeout = 30 * time.Second

// GetDisagreements has a reachable node compare the readings of all tiles. A nil request selects the defaults.
func (c *Client) GetDisagreements(ctx context.Context, request *sheafv1.GetDisagreementsRequest) (*sheafv1.GetDisagreementsResponse, error) {
	if request == nil {
		request = &sheafv1.GetDisagreementsRequest{}
	}
	return callWithRetries(ctx, c, nil, func(*target) (*sheafv1.GetDisagreementsResponse, error) {
		// The refresh finds a node that answers now, and so avoids waiting for one that is paused.
		if err := c.router.refresh(ctx); err != nil {
			return nil, err
		}
		service := c.Service(c.router.latestReply.Load().address)
		timeout := toDuration(request.TimeoutMs) + c.config.ResponseTimeout + fitTimeout
		return callWithTimeout(ctx, timeout, func(ctx context.Context) (*sheafv1.GetDisagreementsResponse, error) {
			return service.GetDisagreements(ctx, request)
		})
	})
}

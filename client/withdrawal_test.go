package client_test

import (
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func TestDelayedCopyOfAFailedPreconditionMatchesTheOutcome(t *testing.T) {
	for name, arrivesFirst := range map[string]bool{"copy before the withdrawal": true, "copy after the withdrawal": false} {
		t.Run(name, func(t *testing.T) {
			node := startFakeNode(t)
			_ = node.server.Close()
			var delayed *sheafv1.WriteRequest
			node.update(func() {
				node.chooseFault = func(request *sheafv1.WriteRequest) fault {
					if delayed != nil {
						return faultNone
					}
					if delayed = request; arrivesFirst {
						node.applyWrite(delayed)
					}
					return faultFailPrecondition
				}
			})
			write := newWrite("k", 1)
			write.Precondition = client.IfUnchanged(nil)
			_, err := node.startNode(t, "proxy").connect(t, client.Config{}).Write(t.Context(), tileName, write)
			node.update(func() { node.applyWrite(delayed) })
			history := node.getHistory("k")
			if arrivesFirst && (err != nil || !slices.Equal(history, []int64{1})) {
				t.Errorf("error is %v and history is %v, expected one commit", err, history)
			}
			if !arrivesFirst && (!errors.Is(err, client.ErrRefused) || connect.CodeOf(err) != connect.CodeFailedPrecondition || len(history) > 0) {
				t.Errorf("error is %v and history is %v, expected a refusal as failed_precondition and no commit", err, history)
			}
		})
	}
}

package randomized

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// changeTokens creates and revokes a few tokens, so that nodes which other faults hold back get their changes in larger deltas.
func (r *run) changeTokens() {
	for range 1 + r.random.IntN(4) {
		r.scheduleWhileActive(sim.Latency{Max: 3 * time.Second}.Draw(r.random), func() {
			name, start, verb := pick(r.random, "gateway", "dispatcher", "archive"), r.cluster.CreateToken, "create"
			if r.cluster.State != nil && r.cluster.State.Tokens.FindByName(name) != nil {
				start, verb = r.cluster.RevokeToken, "revoke"
			}
			r.addOperation(&operation{Operation: start(name), description: verb + " token " + name, subject: "token " + name})
		})
	}
}

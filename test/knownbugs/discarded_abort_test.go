//go:build knownbugs

package knownbugs

import (
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/randomized"
)

func init() { simulationsByName["discarded_abort"] = simulateDiscardedAbort }

// simulateDiscardedAbort replays a seed in which an owner's clock stands still for 10 s. The owner then aborts a write, restarts
// because it may have been reverted, and adopts the write from a backup. Any change of the protocol can change the seed's history.
func simulateDiscardedAbort(t *testing.T) string {
	_, err := randomized.Run(17995813761380, nil)
	if err == nil {
		return ""
	}
	if !strings.Contains(err.Error(), "took effect, although it was refused or aborted") {
		t.Fatalf("the seed fails for another reason: %v", err)
	}
	return err.Error()
}

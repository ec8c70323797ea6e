package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// No replica gets an answer, so only the owner's appends can show the fork. Both histories have the same epoch number.
func TestAppendShowsAFork(t *testing.T) {
	s := forkLog(t, version.Highest, 1, "abc", "kept")
	answers := intercept[wire.Answer](s.scenario, nil, nil)
	s.startAndSettle("c")
	s.requireRefusedHistory("c")
	s.remove(answers)
	s.requireRecoveryAfterWipe("c", "kept")
}

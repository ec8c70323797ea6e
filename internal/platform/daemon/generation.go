package daemon

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/generation"
)

// generationRetryInterval is the delay before the topology is stored again after a failure.
const generationRetryInterval = 5 * time.Second

// Generation is the result of comparing a node's topology file with the one in its data directory.
// It does not retain the file, which takes far more memory than a node keeps.
type Generation struct {
	// refusal is reported once the data directory is known to be this node's.
	refusal error
	// unstored is nil if the data directory has the file.
	unstored generation.Compressed
}

// CheckGeneration returns the value of Config.Generation.
func CheckGeneration(candidate *generation.Candidate, dataDirectory string, logger *slog.Logger) Generation {
	isStored, err := candidate.CheckAgainstStored(dataDirectory)
	if errors.Is(err, generation.ErrUnreadable) {
		logger.Warn("the topology file was not compared with the previous one", "error", err)
	} else if err != nil || isStored {
		return Generation{refusal: err}
	}
	return Generation{unstored: candidate.Compress()}
}

// storeGeneration stores the topology once the node has been ready with it. Storing it sooner would
// lock out the previous file if this one turns out not to work.
func (d *daemon) storeGeneration(ctx context.Context, unstored generation.Compressed) {
	select {
	case <-d.loop.becameReady:
	case <-ctx.Done():
	}
	for isFirstAttempt := true; d.loop.hasBeenReady.Load(); isFirstAttempt = false {
		err := unstored.Store(d.config.DataDirectory)
		if err == nil {
			return
		}
		if isFirstAttempt {
			d.logger.Warn("cannot store the topology, so a restart compares its file with an earlier one; retrying", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(generationRetryInterval):
		}
	}
}

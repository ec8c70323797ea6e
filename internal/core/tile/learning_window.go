package tile

import (
	"time"
)

// baselineLifetime is how long a tile relies on one measurement of its commit latency, which a change of its backups outdates.
const baselineLifetime = time.Second

// learningWindow sizes the records of learned cells by the node's link.MaintenanceWindow. It tells a queue on the link from
// the link's latency by a baseline, the shortest commit since a record that took no bytes of the window.
type learningWindow struct {
	minCommitDuration time.Duration
	// expiresAt is the node time from which minCommitDuration must be measured again.
	expiresAt time.Duration
}

// windowGrant is what one record may add to the size that needs no window.
type windowGrant struct {
	byteCount int
	beganAt   time.Duration
	// isBaseline reports that the record only measures the commit latency.
	isBaseline bool
}

// acquireWindow grants up to byteCount bytes. The caller must pass the result to cancelWindow or releaseWindow.
func (t *ownedTile) acquireWindow(byteCount int) windowGrant {
	grant := windowGrant{beganAt: t.host.Clock.Now, isBaseline: t.host.Clock.Now >= t.window.expiresAt}
	if !grant.isBaseline && byteCount > 0 {
		grant.byteCount = int(t.host.Link.Maintenance.AcquireBytes(uint64(byteCount), grant.beganAt))
	}
	return grant
}

// cancelWindow returns a grant that no record has used.
func (t *ownedTile) cancelWindow(grant windowGrant) {
	t.host.Link.Maintenance.CancelBytes(uint64(grant.byteCount))
}

// releaseWindow returns a grant whose record has committed, or has failed with err.
func (t *ownedTile) releaseWindow(grant windowGrant, err error) {
	w, now := &t.window, t.host.Clock.Now
	duration := now - grant.beganAt
	if err == nil && grant.isBaseline {
		w.minCommitDuration, w.expiresAt = duration, now+baselineLifetime
	} else if err == nil {
		w.minCommitDuration = min(w.minCommitDuration, duration)
	}
	t.host.Link.Maintenance.ReleaseBytes(uint64(grant.byteCount), duration-w.minCommitDuration, now)
}

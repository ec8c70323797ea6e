package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// The causal order of a key's writes is the transitive closure of the `supersedes` lists. A tile's writes to
// one key supersede one another in turn (checkOriginOrder), so a write's ancestors are described exactly by
// a vector clock: the highest superseded timestamp of each origin.
//
// A write whose response the client never got is opaque: its version may appear in a read or in another
// write's `supersedes`, but its own predecessors are unknown. All that the API says about them is that
// their timestamps are lower. Each write therefore also has a horizon, the highest timestamp of an opaque
// ancestor. `covers` is what the history proves and `mayCover` is what it cannot exclude; rules demand only
// the second and forbid only the first.

type version struct {
	timestamp uint64
	origin    string
}

func toVersion(v *sheafv1.Version) version { return version{v.GetTimestamp(), v.GetOrigin()} }

func (v version) String() string { return fmt.Sprintf("%d@%s", v.timestamp, v.origin) }

func (v version) compare(other version) int {
	return cmp.Or(cmp.Compare(v.timestamp, other.timestamp), cmp.Compare(v.origin, other.origin))
}

// write is one version of one key.
type write struct {
	version
	key *key
	// request is nil if the write is opaque.
	request      *request
	predecessors siblings
	// value is known for an acknowledged write, and for an opaque one once a read has listed it.
	value    value
	hasValue bool
	// sentAt is a time before which the write did not exist.
	sentAt time.Duration
	// earliestSentOnwards is the lowest sentAt of this acknowledged write and the later ones of its origin.
	earliestSentOnwards time.Duration
	originIndex         int
	clock               []uint64
	horizon             uint64
	firstReturns        []firstReturn
	// deletedAt caches findFirstDelete, and is 0 until then.
	deletedAt time.Duration
}

// covers reports whether w certainly is, or supersedes, other.
func (w *write) covers(other *write) bool {
	return other.originIndex < len(w.clock) && w.clock[other.originIndex] >= other.timestamp
}

// mayCover reports whether w possibly is, or supersedes, other.
func (w *write) mayCover(other *write) bool {
	return w.covers(other) || other.timestamp < w.horizon
}

// siblings is a set of writes to one key. In a view, the shown write comes first and the conflicts follow
// in version order.
type siblings []*write

func (s siblings) covers(other *write) bool {
	return slices.ContainsFunc(s, func(w *write) bool { return w.covers(other) })
}

// findMissing returns a write of required that s, read by instant, certainly neither lists nor supersedes, and that
// no purge can have removed, or nil.
func (s siblings) findMissing(required siblings, instant time.Duration) *write {
	for _, other := range required {
		if !slices.ContainsFunc(s, func(w *write) bool { return w.mayCover(other) }) && (!other.mayBePurged(instant) || slices.ContainsFunc(s, other.covers)) {
			return other
		}
	}
	return nil
}

// findSuperseded returns a write of s that the others cover, or nil.
func (s siblings) findSuperseded(covers func(siblings, *write) bool) *write {
	for index, w := range s {
		if covers(s[:index], w) || covers(s[index+1:], w) {
			return w
		}
	}
	return nil
}

// coversDirectly reports whether a write of s is other, names it in `supersedes`, or follows it at its origin.
// A tile that holds s then knows that other is superseded, whichever writes have not reached it.
func (s siblings) coversDirectly(other *write) bool {
	return slices.ContainsFunc(s, func(w *write) bool {
		return w.originIndex == other.originIndex && w.timestamp >= other.timestamp || slices.Contains(w.predecessors, other)
	})
}

// join returns the writes of s and other that none supersedes, and whether other added anything.
func (s siblings) join(other siblings) (siblings, bool) {
	changed := false
	for _, w := range other {
		if !s.covers(w) {
			s, changed = append(slices.DeleteFunc(slices.Clone(s), w.covers), w), true
		}
	}
	return s, changed
}

type keyName struct{ strip, field, key string }

// key is one cell of the glued sheaf.
type key struct {
	keyName
	strip *model.Strip
	field *model.Field
	// toRoot maps each tile's coordinates to those in which values are compared.
	toRoot map[*model.Tile]model.Map
	// foreign means that other clients wrote the key, so all its writes are opaque.
	foreign bool
	origins []string
	writes  map[version]*write
	// acknowledged lists the acknowledged writes of each origin, in timestamp order.
	acknowledged map[string]siblings
	// proposals lists the writes that were sent and never acknowledged.
	proposals []*proposal
	// uncertainFrom is when the first of those that was not refused was sent, or forever.
	uncertainFrom time.Duration
	// deletes lists the acknowledged deletes, and uncertainDeletes the times at which others may have been applied.
	deletes          siblings
	uncertainDeletes []interval
	purgeTiming      *purgeTiming
	timelines        []*tileTimelines
}

func (k *key) String() string {
	return fmt.Sprintf("%s/%s/%q", k.strip.Name, k.field.Name, k.key)
}

// findKey returns the named key, or nil if tile has no such strip or the field does not exist.
func (c *checker) findKey(tile *model.Tile, stripName, fieldName, name string) *key {
	identity := keyName{stripName, fieldName, name}
	found := c.keys[identity]
	if found == nil {
		strip, field := c.model.Strips[stripName], c.model.Fields[fieldName]
		if strip == nil || field == nil {
			return nil
		}
		found = &key{
			keyName: identity, strip: strip, field: field, toRoot: strip.ComposeMaps(fieldName),
			foreign: !strings.HasPrefix(name, c.header.KeyPrefix), writes: map[version]*write{},
			acknowledged: map[string]siblings{}, uncertainFrom: forever, purgeTiming: &c.purgeTiming,
		}
		c.keys[identity] = found
		c.keysByStrip[strip] = append(c.keysByStrip[strip], found)
	}
	if _, shared := found.toRoot[tile]; !shared {
		return nil
	}
	return found
}

// findWrite returns the write with the given version, which starts out opaque.
func (k *key) findWrite(message *sheafv1.Version) *write {
	identity := toVersion(message)
	if known := k.writes[identity]; known != nil {
		return known
	}
	index := slices.Index(k.origins, identity.origin)
	if index < 0 {
		index, k.origins = len(k.origins), append(k.origins, identity.origin)
	}
	identity.origin = k.origins[index]
	created := &write{version: identity, key: k, originIndex: index, clock: make([]uint64, len(k.origins)), horizon: identity.timestamp}
	created.clock[index] = identity.timestamp
	k.writes[identity] = created
	return created
}

func (k *key) findWrites(messages []*sheafv1.Version) siblings {
	found := make(siblings, len(messages))
	for index, message := range messages {
		found[index] = k.findWrite(message)
	}
	return found
}

// buildCausalOrder computes every clock, once all the writes are indexed.
func (c *checker) buildCausalOrder() {
	for _, request := range c.requests.all {
		if !request.isAcknowledged() && request.start != forever && request.rejectedBy == nil {
			c.report.UnknownRequests++
		}
		for _, proposed := range request.proposals {
			proposed.key.proposals = append(proposed.key.proposals, proposed)
			proposed.key.uncertainFrom = min(proposed.key.uncertainFrom, request.start)
			c.indexUncertainDelete(proposed, nil)
		}
	}
	for _, key := range c.keys {
		var opaque siblings
		// A predecessor has a lower timestamp, so this order is topological.
		for _, w := range slices.SortedFunc(maps.Values(key.writes), func(a, b *write) int { return a.compare(b.version) }) {
			if w.request == nil {
				opaque = append(opaque, w)
				continue
			}
			w.sentAt, w.horizon = w.request.start, 0
			w.clock = make([]uint64, len(key.origins))
			// After a purge, `supersedes` no longer leads to the tile's previous write.
			earlier := key.acknowledged[w.origin]
			for _, predecessor := range slices.Concat(w.predecessors, earlier[max(0, len(earlier)-1):]) {
				for index, timestamp := range predecessor.clock {
					w.clock[index] = max(w.clock[index], timestamp)
				}
				w.horizon = max(w.horizon, predecessor.horizon)
			}
			c.checkPredecessors(w)
			w.clock[w.originIndex] = w.timestamp
			key.acknowledged[w.origin] = append(earlier, w)
			if w.isDelete() {
				key.deletes = append(key.deletes, w)
			}
		}
		c.checkOpaqueCount(key, opaque)
		for _, writes := range key.acknowledged {
			earliest := forever
			for _, w := range slices.Backward(writes) {
				earliest = min(earliest, w.sentAt)
				w.earliestSentOnwards = earliest
			}
		}
	}
}

// checkOriginOrders runs after the second pass, whose reads show which unacknowledged deletes were applied.
func (c *checker) checkOriginOrders() {
	for _, key := range c.keys {
		for _, writes := range key.acknowledged {
			for index, w := range writes[1:] {
				c.checkOriginOrder(w, writes[index])
			}
		}
	}
}

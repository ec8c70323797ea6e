package quota

import "github.com/sarnhold-transit/sheafstore/internal/core/node"

// sharedLimit bounds the sum of several limits. What a member holds beyond its own capacity does not count: that is a sole
// large message, the headroom of small ones, or one snapshot that many accounts share.
type sharedLimit struct {
	capacity int64
	overload *node.Error
	members  []*Limit
	memories []*Memory
}

// ShareCapacity makes unused limits and memories also refuse what would take their sum beyond capacity. name appears in those refusals.
func ShareCapacity(name string, capacity int64, limits []*Limit, memories []*Memory) {
	shared := &sharedLimit{capacity: capacity, overload: newOverload(name, capacity), members: limits, memories: memories}
	for _, memory := range memories {
		shared.members = append(shared.members, memory.Limit)
	}
	for _, member := range shared.members {
		member.shared = shared
	}
}

// checkExceeded is false for nil. An excess counts as contention of every Memory, so that stalled clients cannot prolong it.
func (s *sharedLimit) checkExceeded() bool {
	if s == nil {
		return false
	}
	var usage int64
	for _, member := range s.members {
		usage += min(member.Usage.Load(), member.Capacity)
	}
	if usage <= s.capacity {
		return false
	}
	for _, memory := range s.memories {
		memory.reportContention()
	}
	return true
}

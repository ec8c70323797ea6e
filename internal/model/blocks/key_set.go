package blocks

// Key is a hash by which entries are found. Different names may have the same one, so a search may yield further entries.
type Key uint32

// filterBitCount keeps the filter in the L1 cache. In a set of 1,000 keys it lets 1.5% of the others pass.
const filterBitCount = 1 << 16

// KeySet is a set that is fast to ask for a key which it lacks. The zero value is empty.
type KeySet struct {
	keys   map[Key]struct{}
	filter *[filterBitCount / 64]uint64
}

// Add adds keys.
func (s *KeySet) Add(keys ...Key) {
	if s.keys == nil {
		s.keys, s.filter = map[Key]struct{}{}, new([filterBitCount / 64]uint64)
	}
	for _, key := range keys {
		s.keys[key] = struct{}{}
		s.filter[key%filterBitCount/64] |= 1 << (key % 64)
	}
}

// Has reports whether the set has key.
func (s *KeySet) Has(key Key) bool {
	if s.filter == nil || s.filter[key%filterBitCount/64]&(1<<(key%64)) == 0 {
		return false
	}
	_, exists := s.keys[key]
	return exists
}

// Clone returns an independent copy.
func (s *KeySet) Clone() *KeySet {
	clone := new(KeySet)
	for key := range s.keys {
		clone.Add(key)
	}
	return clone
}

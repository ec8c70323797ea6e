package replication

// ownerSet keeps its owners in the order of their addition. It is filled again at each probe reply, so searching the list instead
// takes a node with thousands of tiles longer than the failure timeout (journal/decisions/large-cluster-control.md).
type ownerSet struct {
	owners   []*Owner
	isListed map[*Owner]bool
	// spare is an empty list for the next takeAll to continue with.
	spare []*Owner
}

func (s *ownerSet) add(o *Owner) {
	if s.isListed == nil {
		s.isListed = map[*Owner]bool{}
	}
	if !s.isListed[o] {
		s.owners, s.isListed[o] = append(s.owners, o), true
	}
}

// takeAll empties the set.
func (s *ownerSet) takeAll() []*Owner {
	owners := s.owners
	s.owners, s.spare = s.spare, nil
	// Clearing the map would take as long as at its largest size.
	for _, o := range owners {
		delete(s.isListed, o)
	}
	return owners
}

// recycleList takes back a result of takeAll that is no longer used.
func (s *ownerSet) recycleList(owners []*Owner) {
	clear(owners)
	s.spare = owners[:0]
}

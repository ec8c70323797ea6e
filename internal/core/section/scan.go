package section

// Scan visits the cells of some strips in several steps, between which they may change. It visits each cell once
// that exists throughout.
type Scan struct {
	strips []*Strip
	serial uint32
}

// NewScan returns a scan at the first cell of strips.
func NewScan(strips []*Strip) Scan { return Scan{strips: strips} }

// Continue visits up to maxCount cells, empty ones included, and reports whether the scan has ended.
func (s *Scan) Continue(maxCount int, visit func(*Cell)) (isDone bool) {
	for ; len(s.strips) > 0; s.strips, s.serial = s.strips[1:], 0 {
		cells := s.strips[0].ListCellsFrom(s.serial)
		for index := range min(len(cells), maxCount) {
			visit(GetPrefetched(cells, index))
		}
		if len(cells) > maxCount {
			s.serial = cells[maxCount].Serial
			return false
		}
		maxCount -= len(cells)
	}
	return true
}

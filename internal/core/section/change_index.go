package section

import "iter"

// changeBlockSize balances the two scans of listChangedSince: a million cells have 2,000 blocks.
const changeBlockSize = 512

// changeIndex finds the recently changed cells of a strip without reading the others.
type changeIndex struct {
	// latest is the sequence of the strip's last change.
	latest uint64
	// sequences is parallel to Strip.Cells, and repeats the sequence of each.
	sequences []uint64
	// blockMaxima holds an upper bound of each full block of changeBlockSize sequences. latest stands in for the rest.
	blockMaxima []uint64
}

// appendCell adds a position whose last change has sequence.
func (x *changeIndex) appendCell(sequence uint64) {
	if x.sequences = append(x.sequences, sequence); len(x.sequences)%changeBlockSize == 0 {
		x.blockMaxima = append(x.blockMaxima, x.latest)
	}
}

// recordChange requires that sequence exceeds all earlier ones.
func (x *changeIndex) recordChange(position uint32, sequence uint64) {
	x.latest, x.sequences[position] = sequence, sequence
	if block := int(position / changeBlockSize); block < len(x.blockMaxima) {
		x.blockMaxima[block] = sequence
	}
}

// listChangedSince yields, in increasing order, the positions whose last change is above sequence.
func (x *changeIndex) listChangedSince(sequence uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for block := 0; x.latest > sequence && block <= len(x.blockMaxima); block++ {
			if block < len(x.blockMaxima) && x.blockMaxima[block] <= sequence {
				continue
			}
			start := block * changeBlockSize
			for offset, changed := range x.sequences[start:min(start+changeBlockSize, len(x.sequences))] {
				if changed > sequence && !yield(start+offset) {
					return
				}
			}
		}
	}
}

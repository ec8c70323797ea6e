package converter

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/cut"
	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func newDivergenceError(greatest, other *directory) error {
	return fmt.Errorf("the log in %s diverges from that in %s; %s", greatest, other, conflictAdvice)
}

func chooseByHeaders(copies []tileCopy) (greatestIndex int, _ error) {
	described := make([]replication.StoredCopy, len(copies))
	for index := range copies {
		described[index] = copies[index].StoredCopy
	}
	greatestIndex, conflictIndex := replication.ChooseStoredCopy(described)
	if conflictIndex >= 0 {
		return 0, newDivergenceError(copies[greatestIndex].directory, copies[conflictIndex].directory)
	}
	return greatestIndex, nil
}

// chooseCopy returns the index of the greatest copy, if that must hold every committed record.
func (c *converter) chooseCopy(id cell.TileID, copies []tileCopy) (greatestIndex int, _ error) {
	greatestIndex, err := chooseByHeaders(copies)
	if err != nil {
		return 0, err
	}
	header := &copies[greatestIndex].Header
	if minEpoch := c.state.Find(id).MinEpoch; header.Epoch.Number < minEpoch {
		return 0, fmt.Errorf("its latest log has epoch %d, expected at least %d; %s", header.Epoch.Number, minEpoch, conflictAdvice)
	}
	var lostVoters []*topology.Peer
	for _, member := range header.Members {
		node, d := c.compiled.NodesByID[member.Node], c.findDirectory(member.Node)
		isReplaced := d != nil && member.DiskID != 0 && member.DiskID != d.diskID
		if node != nil && (isReplaced || slices.Contains(c.missingNodes, node)) {
			lostVoters = append(lostVoters, node)
		}
	}
	isLost := func(member stored.Member) bool { return slices.Contains(lostVoters, c.compiled.NodesByID[member.Node]) }
	// The two voters of a group never commit together.
	if stored.HasPair(header.Members, isLost) && quorum.CanCommitWithout(lostVoters, func(*topology.Peer) bool { return false }) {
		return 0, fmt.Errorf("the directories of nodes %q and %q are missing or have been emptied, and may have had the only copies of its latest writes",
			lostVoters[0].Name, lostVoters[len(lostVoters)-1].Name)
	}
	return greatestIndex, nil
}

func (c *converter) readCopy(copied *tileCopy) (cut.Log, error) {
	records, err := c.store.Read(nil, copied.extent)
	return cut.Log{Prefix: replication.TrimPartialRecord(records), OwnerEpoch: copied.Header.Epoch.Number}, err
}

// checkDominance compares the committed part of each copy with the greatest, whose bytes are records and whose cells are content.
// Equal bytes prove a common history. If the greatest has been trimmed past a copy, only the cells can be compared.
func (c *converter) checkDominance(definition *topology.LocalTile, copies []tileCopy, greatestIndex int, records []byte, content *tile.Replay) error {
	greatest := &copies[greatestIndex]
	for index, other := range copies {
		if other.HasCommitsOutside(&greatest.Header) {
			return newDivergenceError(greatest.directory, other.directory)
		}
		if index == greatestIndex || other.CommitEnd <= other.Start {
			continue
		}
		otherRecords, err := c.store.Read(nil, other.extent)
		if err != nil {
			return err
		}
		otherRecords = replication.TrimPartialRecord(otherRecords[:other.CommitEnd-other.Start])
		isDominated, isComparable := isLogPrefix(otherRecords, other.Start, records, greatest.Start)
		if !isComparable {
			otherContent, err := c.replayLog(definition, otherRecords)
			if err != nil {
				return err
			}
			isDominated = holdsAllWrites(content, otherContent)
		}
		if !isDominated {
			return newDivergenceError(greatest.directory, other.directory)
		}
	}
	return nil
}

// isLogPrefix reports whether the log with bytes from start on continues the one with prefix from prefixStart on.
// isComparable is false if that is possible, and they have no byte in common.
func isLogPrefix(prefix []byte, prefixStart uint64, log []byte, start uint64) (isPrefix, isComparable bool) {
	commonStart, prefixEnd := max(prefixStart, start), prefixStart+uint64(len(prefix))
	switch {
	case prefixEnd > start+uint64(len(log)):
		return false, true
	case prefixEnd <= commonStart:
		return false, false
	}
	return bytes.Equal(prefix[commonStart-prefixStart:], log[commonStart-start:prefixEnd-start]), true
}

// holdsAllWrites reports that content lists, has superseded or has purged each live write of other.
func holdsAllWrites(content, other *tile.Replay) bool {
	for index, otherStrip := range other.Strips() {
		strip := content.Strips()[index]
		for _, otherCell := range otherStrip.Cells {
			var register cell.Register
			if c := strip.FindCell([]byte(otherCell.Key)); c != nil {
				register = c.Register()
			}
			register = register.RaiseFloor(strip.Watermark)
			// An expiry is no write, and a restored tile makes it again.
			register = register.Expire(func(cell.Version) bool { return true })
			if cell.Join(register, otherCell.Register().Filter(cell.Entry.IsLive)) != register {
				return false
			}
		}
	}
	return true
}

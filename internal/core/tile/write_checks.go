package tile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/admission"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// writeChecks lists the reasons to refuse a new request, in order. The first refusal is the answer. A check changes nothing.
var writeChecks = [...]func(*ownedTile, *WriteRequest) *Error{
	(*ownedTile).checkCapacity,
	(*ownedTile).checkDefined,
	func(t *ownedTile, _ *WriteRequest) *Error { return t.checkLostWrites() },
	(*ownedTile).checkSynchronized,
	(*ownedTile).checkProducer,
	(*ownedTile).checkFutureWrites,
	(*ownedTile).checkMemory,
	(*ownedTile).checkSupported,
	(*ownedTile).checkClaim,
	(*ownedTile).checkRepeatedKeys,
	(*ownedTile).checkPreconditions,
	(*ownedTile).checkObservationTimes,
}

func (t *ownedTile) checkAcceptable(request *WriteRequest) *Error {
	for _, check := range &writeChecks {
		if refusal := check(t, request); refusal != nil {
			return refusal
		}
	}
	return nil
}

// checkCapacity refuses a request that the log cannot commit, or not in time.
func (t *ownedTile) checkCapacity(request *WriteRequest) *Error {
	h, name := t.host, t.host.Installed.Local.Self.Name
	switch err := t.CheckWritable(); {
	case errors.Is(err, replication.ErrNotOwner):
		return h.Node.NewNotOwnerError(request.Tile)
	case errors.Is(err, replication.ErrOverloaded):
		return NewRefusal(CodeResourceExhausted, "node %q is overloaded: %v", name, err)
	case err != nil:
		return NewRefusal(CodeUnavailable, "node %q refuses writes: %v", name, err)
	case h.pendingWrites.IsOverloaded(h.Clock.Now) && !admission.IsWithinShare(t.CountPendingBytes()+estimateRecordBytes(request), len(h.tiles)):
		return NewRefusal(CodeResourceExhausted, "node %q is overloaded: %d bytes of writes wait, which would take more than %v to commit; retry later",
			name, h.Logs.CountPendingBytes(), admission.MaxDrainTime)
	case t.logRewriter.isOutrun():
		return NewRefusal(CodeResourceExhausted, "node %q is overloaded: writes extend the log of tile %q faster than it is rewritten; retry later", name, request.Tile.Name)
	}
	return nil
}

// writeOverheadBytes is about the compressed record of a write without its key and text.
const writeOverheadBytes = 48

func estimateRecordBytes(request *WriteRequest) (byteCount uint64) {
	for index := range request.Writes {
		write := &request.Writes[index]
		byteCount += uint64(writeOverheadBytes + len(write.Name) + len(write.Value.Text()))
	}
	return byteCount
}

func (t *ownedTile) checkSupported(request *WriteRequest) *Error {
	return request.CheckSupported(t.host.Installed.Local.ClusterVersion)
}

// CheckSupported refuses the parts of a write that need a later cluster version.
func (r *WriteRequest) CheckSupported(clusterVersion version.Cluster) *Error {
	for index := 0; !clusterVersion.Supports(version.Checks) && index < len(r.Writes); index++ {
		var err error
		if write := &r.Writes[index]; write.IsCheck {
			err = clusterVersion.Require(version.Checks)
		} else if write.ObservedAtMs != 0 {
			err = clusterVersion.Require(version.ObservationTimes)
		}
		if err != nil {
			return NewRefusal(CodeFailedPrecondition, "writes[%d]: %v", index, err)
		}
	}
	return nil
}

func (t *ownedTile) checkSynchronized(request *WriteRequest) *Error {
	if strip := t.findStaleStrip(request); strip != nil {
		return NewRefusal(CodeUnavailable, "tile %q refuses writes to strip %q until it has heard from its neighbour, since the strip may have writes that node %q must know first",
			request.Tile.Name, strip.Name, t.host.Installed.Local.Self.Name)
	}
	return nil
}

func (t *ownedTile) checkPreconditions(request *WriteRequest) *Error {
	for index := range request.Writes {
		if write := &request.Writes[index]; write.HasPrecondition {
			if register := t.getAcceptedRegister(t.findCell(write.Key)); !hasSiblings(write.Strip, register, write.Precondition) {
				return NewRefusal(CodeFailedPrecondition, "writes[%d]: key %q has the versions %v, which the precondition does not name exactly",
					index, write.Name, describeSiblings(write.Key, register))
			}
		}
	}
	return nil
}

// checkRepeatedKeys refuses a precondition on a key that an earlier write of the request gives a version which it cannot name.
func (t *ownedTile) checkRepeatedKeys(request *WriteRequest) *Error {
	writes := request.Writes
	if len(writes) < 2 || !slices.ContainsFunc(writes[1:], func(write Write) bool { return write.HasPrecondition }) {
		return nil
	}
	indexes := make(map[Key]int, len(writes))
	for index := range writes {
		write := &writes[index]
		if earlierIndex, isRepeated := indexes[write.Key]; isRepeated && write.HasPrecondition {
			return NewRefusal(CodeInvalidArgument, "writes[%d]: the precondition on key %q can never hold, because writes[%d] changes that key first", index, write.Name, earlierIndex)
		}
		if !write.IsCheck {
			indexes[write.Key] = index
		}
	}
	return nil
}

// checkDefined refuses the writes that a change of the topology has overtaken. The owner may never have seen the departure.
func (t *ownedTile) checkDefined(request *WriteRequest) *Error {
	if t.isOutdated() {
		return t.host.Node.NewNotOwnerError(request.Tile)
	}
	for index := range request.Writes {
		switch write := &request.Writes[index]; {
		case t.strips[write.Strip.Index].isLeaving || t.host.Installed.HasEnded(write.Strip):
			return NewRefusal(CodeUnavailable, "tile %q refuses writes to strip %q, which a running 'sheaf topology apply' takes from it", request.Tile.Name, write.Strip.Name)
		case t.findField(write.Key) == nil || t.host.Installed.Local.FieldsByID[write.Field.ID] == nil:
			return t.newUndefinedFieldError(write.Key)
		}
	}
	return nil
}

// hasSiblings compares the names of the origins, as a client sees them.
func hasSiblings(strip *topology.LocalStrip, register cell.Register, versions []cell.Version) bool {
	siblings := make([]cell.Version, 0, 2)
	for entry := range register.Entries() {
		if entry.IsLive() {
			siblings = append(siblings, cell.Version{Origin: topology.NewTileID(strip.FindOrigin(entry.Origin).Name), Timestamp: entry.Timestamp})
		}
	}
	return isSubset(siblings, versions) && isSubset(versions, siblings)
}

func isSubset(subset, set []cell.Version) bool {
	return !slices.ContainsFunc(subset, func(version cell.Version) bool { return !slices.Contains(set, version) })
}

func describeSiblings(key Key, register cell.Register) (descriptions []string) {
	for _, sibling := range key.Strip.AppendSiblings(nil, key.Field, register) {
		descriptions = append(descriptions, fmt.Sprintf("%d@%s", sibling.Timestamp, sibling.Origin))
	}
	return descriptions
}

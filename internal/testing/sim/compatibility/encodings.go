package compatibility

import (
	"cmp"
	"fmt"
	"reflect"

	"github.com/klauspost/compress/s2"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// maxReleasedDeltaType is the delta type of stored format 5.
const maxReleasedDeltaType = 4

func checkNumber(namespace version.Namespace, description string, number byte) error {
	if !version.ReleasedNumbers[namespace].Contains(number) {
		return fmt.Errorf("the %s type %d is new", description, number)
	}
	return nil
}

// CheckDelta checks an encoded delta of the cluster state.
func CheckDelta(delta []byte) error {
	if len(delta) > 0 && delta[0] > maxReleasedDeltaType {
		return fmt.Errorf("the delta type %d is new", delta[0])
	}
	return nil
}

// CheckState checks a state, but not the JSON in its document.
func CheckState(state *clusterstate.State) error {
	if state.ClusterVersion != version.Lowest {
		return fmt.Errorf("the cluster version is %d, expected %d", state.ClusterVersion, version.Lowest)
	}
	// A delta has the placements, but not their pages.
	header := *state
	header.Placements = paged.List[*clusterstate.Placement]{}
	return cmp.Or(checkFields(reflect.ValueOf(header)), checkFields(reflect.ValueOf(state.Placements.ToSlice())))
}

// CheckDocument checks the JSON of a topology and its lineage.
func CheckDocument(document *clusterstate.Document) error {
	compiled, err := document.Compile()
	if err != nil {
		return err
	}
	return cmp.Or(checkFields(reflect.ValueOf(compiled.File)), checkFields(reflect.ValueOf(compiled.Lineage)))
}

// CheckRecord checks a record of a tile's log.
func CheckRecord(record *stored.Record) error {
	return cmp.Or(checkNumber(version.RecordTypes, "record", byte(record.Type)), checkFields(reflect.ValueOf(record)))
}

// CheckEntry checks an entry of a disk block, but not the records in it.
func CheckEntry(entry *stored.Entry) error {
	if entry.Type == stored.EntryClusterState {
		return CheckDelta(entry.Data)
	}
	return cmp.Or(checkNumber(version.EntryTypes, "entry", byte(entry.Type)), checkFields(reflect.ValueOf(entry)))
}

// MessageChecker checks the datagrams of one process. The zero value is ready to use.
type MessageChecker struct {
	// transfers holds the fragments of each incomplete message by their index.
	transfers map[transferID]map[uint32][]byte
}

type transferID struct {
	receiver uint64
	transfer uint32
}

// CheckDatagram checks each message that datagram holds or completes.
func (c *MessageChecker) CheckDatagram(datagram wire.Datagram) error {
	header, frames, err := wire.DecodeHeader(datagram.Payload)
	return cmp.Or(err, checkFields(reflect.ValueOf(header)), codec.VisitFrames(frames, func(message []byte) error {
		return c.checkMessage(uint64(datagram.Peer), message)
	}))
}

func (c *MessageChecker) checkMessage(receiver uint64, message []byte) error {
	decoded := sim.DecodeMessage(message)
	if err := cmp.Or(checkNumber(version.MessageTypes, "message", message[0]), checkFields(reflect.ValueOf(decoded))); err != nil {
		return err
	}
	switch wire.MessageType(message[0]) {
	case wire.TypeCompressed:
		inner, err := s2.Decode(nil, message[1:])
		if err != nil {
			return err
		}
		return c.checkMessage(receiver, inner)
	case wire.TypeFragment:
		if whole := c.addFragment(receiver, decoded.(*wire.Fragment)); whole != nil {
			return c.checkMessage(receiver, whole)
		}
	case wire.TypeStateDelta:
		d := codec.Decoder{Input: message[1:]}
		d.ReadVarint()
		return CheckDelta(d.ReadRest())
	}
	return nil
}

// addFragment returns the message that fragment completes, or nil.
func (c *MessageChecker) addFragment(receiver uint64, fragment *wire.Fragment) (whole []byte) {
	id := transferID{receiver, fragment.Transfer}
	if c.transfers == nil {
		c.transfers = map[transferID]map[uint32][]byte{}
	}
	if c.transfers[id] == nil {
		c.transfers[id] = map[uint32][]byte{}
	}
	parts := c.transfers[id]
	parts[fragment.Index] = append([]byte(nil), fragment.Data...)
	if len(parts)*wire.FragmentSize < int(fragment.TotalSize) {
		return nil
	}
	delete(c.transfers, id)
	for index := range uint32(len(parts)) {
		whole = append(whole, parts[index]...)
	}
	return whole
}

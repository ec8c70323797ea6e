package node

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/format1"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// frozenReplicas holds the owner of each stored.EntryFormat1 that no later entry has dropped. An earlier release has then begun
// its conversion of stored format 1, and not completed it.
type frozenReplicas map[topology.NodeID]bool

func (f frozenReplicas) replay(entry *stored.Entry) error {
	replica, err := format1.DecodeFrozen(entry.Data)
	if err != nil {
		return err
	}
	if replica.IsEmpty() {
		delete(f, topology.NodeID(entry.Tile))
	} else {
		f[topology.NodeID(entry.Tile)] = true
	}
	return nil
}

// checkEmpty must pass before the first checkpoint, which would omit the replicas.
func (f frozenReplicas) checkEmpty() error {
	if len(f) == 0 {
		return nil
	}
	return fmt.Errorf("an earlier release has not completed its upgrade of the data directory, so run that release until "+
		"the node logs 'migration complete'; otherwise %w", format1.ErrNeedsConversion)
}

package node

import "github.com/sarnhold-transit/sheafstore/internal/model/cell"

// InspectCell returns the register that a tile holds for key now, for the simulator's measurements.
func (n *Node) InspectCell(key Key) cell.Register {
	if c := n.findCell(key); c != nil {
		return c.Current().Register
	}
	return ""
}

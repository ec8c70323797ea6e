package node

// AcceptDataLoss lets the logs of the named tiles, or all if there is no name, go on although two of their voters have lost
// their disks, or a neighbour holds writes that they lack. It returns the names of those that were
// waiting for that at this node.
func (n *Node) AcceptDataLoss(tiles []string) []string {
	if n.err != nil {
		return nil
	}
	isNamed := make(map[string]bool, len(tiles))
	for _, tile := range tiles {
		isNamed[tile] = true
	}
	isSelected := func(name string) bool { return len(tiles) == 0 || isNamed[name] }
	return append(n.host.AcceptDataLoss(isSelected), n.tiles.AcceptDataLoss(isSelected)...)
}

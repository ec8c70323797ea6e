package generate

import (
	"cmp"
	"errors"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// AdoptNodes gives file the cluster_id and the nodes of other, which needs nothing else, and validates it. A tile that other
// lists is placed as there. The rest are divided among the nodes as Deployment.Deploy does, and are not pinned.
func AdoptNodes(file, other *topology.File) error {
	if len(other.Nodes) == 0 {
		return errors.New("it declares no node")
	}
	file.ClusterID, file.Nodes = cmp.Or(other.ClusterID, file.ClusterID), other.Nodes
	isDeclared := map[string]bool{}
	for _, node := range other.Nodes {
		isDeclared[node.Name] = true
	}
	listed := map[string]topology.TileSpec{}
	for _, tile := range other.Tiles {
		if isDeclared[tile.Node] {
			listed[tile.Name] = tile
		}
	}
	nodeIndexes := make([]int, len(file.Tiles))
	for index := range nodeIndexes {
		nodeIndexes[index] = index * len(file.Nodes) / len(file.Tiles)
	}
	if len(listed) == 0 && len(file.Nodes) < len(file.Tiles) {
		nodeIndexes = reduceCut(file, nodeIndexes)
	}
	for index := range file.Tiles {
		tile := &file.Tiles[index]
		tile.Node, tile.Pinned = cmp.Or(listed[tile.Name].Node, file.Nodes[nodeIndexes[index]].Name), listed[tile.Name].Pinned
	}
	return topology.Place(file)
}

package topology

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// minWideStripSize is the number of tiles from which a strip's writes travel a broadcast tree.
const minWideStripSize = 3

// Summary describes the size and the connectivity of a topology.
type Summary struct {
	ClusterID    string `json:"cluster_id"`
	Generation   uint64 `json:"generation"`
	MachineCount int    `json:"machine_count"`
	// SiteCount is 0 unless the sites are failure domains.
	SiteCount    int `json:"site_count"`
	NodeCount    int `json:"node_count"`
	TileCount    int `json:"tile_count"`
	OverlapCount int `json:"overlap_count"`
	StripCount   int `json:"strip_count"`
	FieldCount   int `json:"field_count"`
	// ComponentCount counts the connected components of the graph of all tiles and overlaps.
	// Connectivity describes the largest, which has LargestComponentSize tiles.
	ComponentCount       int `json:"component_count"`
	LargestComponentSize int `json:"largest_component_size"`
	Connectivity
	// WideStrips lists the strips of three or more tiles, widest first.
	WideStrips []StripSummary `json:"wide_strips"`
}

// Connectivity says how fast a write spreads over a connected graph of tiles.
type Connectivity struct {
	// Lambda2 is the spectral gap of the Laplacian, in which parallel overlaps add up.
	Lambda2  float64 `json:"lambda2"`
	Diameter int     `json:"diameter"`
	// ShortcutCount counts the pairs of tiles that a broadcast tree joins and no overlap of the graph does.
	ShortcutCount         int     `json:"shortcut_count"`
	Lambda2WithShortcuts  float64 `json:"lambda2_with_shortcuts"`
	DiameterWithShortcuts int     `json:"diameter_with_shortcuts"`
}

// StripSummary describes the graph of one strip.
type StripSummary struct {
	Name         string `json:"name"`
	TileCount    int    `json:"tile_count"`
	OverlapCount int    `json:"overlap_count"`
	// H0Dimension and H1Dimension are for one key.
	H0Dimension int `json:"h0_dimension"`
	H1Dimension int `json:"h1_dimension"`
	Connectivity
	// BroadcastHops is the depth of the broadcast tree.
	BroadcastHops int `json:"broadcast_hops"`
}

// Summarize measures the topology.
func (t *Topology) Summarize() *Summary {
	machines := map[string]bool{}
	for _, node := range t.Nodes {
		machines[node.Machine] = true
	}
	summary := &Summary{
		ClusterID:    t.File.ClusterID,
		Generation:   t.File.Generation,
		MachineCount: len(machines),
		SiteCount:    len(ListSites(t.Nodes)),
		NodeCount:    len(t.Nodes),
		TileCount:    len(t.Routes),
		OverlapCount: len(t.File.Overlaps),
		StripCount:   len(t.strips),
		FieldCount:   len(t.Fields),
	}
	var allBroadcastEdges []sheaf.Edge
	for _, record := range t.listWideRecords() {
		graph := t.buildStripGraph(record)
		if graph.VertexCount < minWideStripSize {
			continue
		}
		broadcastEdges := sheaf.ListBroadcastEdges(graph.VertexCount)
		strip := StripSummary{
			Name:          graph.Name,
			TileCount:     graph.VertexCount,
			OverlapCount:  len(graph.Edges),
			Connectivity:  measureConnectivity(graph.VertexCount, graph.Edges, broadcastEdges),
			BroadcastHops: sheaf.ComputeBroadcastDepth(graph.VertexCount),
		}
		strip.H0Dimension, strip.H1Dimension = graph.BuildForest(0).ComputeCohomology()
		summary.WideStrips = append(summary.WideStrips, strip)
		for _, edge := range broadcastEdges {
			allBroadcastEdges = append(allBroadcastEdges, sheaf.Edge{Tail: graph.Tiles[edge.Tail], Head: graph.Tiles[edge.Head]})
		}
	}
	slices.SortStableFunc(summary.WideStrips, func(a, b StripSummary) int { return cmp.Compare(b.TileCount, a.TileCount) })

	edges := make([]sheaf.Edge, len(t.overlapTiles))
	for index, tiles := range t.overlapTiles {
		edges[index] = sheaf.Edge{Tail: tiles[0], Head: tiles[1]}
	}
	forest := sheaf.NewGraph(summary.TileCount, edges).BuildForest(0)
	summary.ComponentCount = len(forest.Roots)
	summary.LargestComponentSize, edges = forest.SelectLargestComponent(edges)
	_, allBroadcastEdges = forest.SelectLargestComponent(allBroadcastEdges)
	summary.Connectivity = measureConnectivity(summary.LargestComponentSize, edges, allBroadcastEdges)
	return summary
}

func measureConnectivity(vertexCount int, edges, broadcastEdges []sheaf.Edge) Connectivity {
	shortcuts := sheaf.SelectShortcuts(edges, broadcastEdges)
	plain, augmented := sheaf.NewLaplacian(vertexCount, edges), sheaf.NewLaplacian(vertexCount, slices.Concat(edges, shortcuts))
	return Connectivity{
		Lambda2:               plain.ComputeSpectralGap(),
		Diameter:              plain.Simple.ComputeDiameter(),
		ShortcutCount:         len(shortcuts),
		Lambda2WithShortcuts:  augmented.ComputeSpectralGap(),
		DiameterWithShortcuts: augmented.Simple.ComputeDiameter(),
	}
}

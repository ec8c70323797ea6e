package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// ListDistances returns nothing in a cluster without sites. A path through a relay is no distance, since it will not last.
func (h *Host) ListDistances() (distances wire.Distances) {
	var sites []string
	for _, c := range h.contacts {
		distance := wire.Distance{Node: c.node.ID, RoundTrip: c.roundTrip.Minimum()}
		if c.node.Site == h.Topology.Self.Site || len(c.backups) == 0 || distance.RoundTrip == 0 || c.isSilent() || c.isRelayed() {
			continue
		}
		if index := slices.Index(sites, c.node.Site); index < 0 {
			sites, distances = append(sites, c.node.Site), append(distances, distance)
		} else if distance.RoundTrip < distances[index].RoundTrip {
			distances[index] = distance
		}
	}
	return distances
}

// HasRemoteBackups reports that even the nearest other site adds several milliseconds to each commit.
func (h *Host) HasRemoteBackups() bool {
	distances := h.ListDistances()
	return len(distances) > 0 && !slices.ContainsFunc(distances, func(d wire.Distance) bool { return d.RoundTrip < minRemoteRoundTrip })
}

func (c *contact) isRelayed() bool { return c.peer.RelayOverhead != 0 }

package clusterstate

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// checkPropertiesSupported refuses a file with a property of a node, a field or a strip that clusterVersion lacks.
func checkPropertiesSupported(file *topology.File, clusterVersion version.Cluster) error {
	for index := range file.Fields {
		if err := file.Fields[index].CheckSupported(clusterVersion); err != nil {
			return fmt.Errorf("field %q: %w", file.Fields[index].Name, err)
		}
	}
	if err := clusterVersion.Require(version.RouteIDs); err != nil {
		for _, overlap := range file.Overlaps {
			if slices.ContainsFunc(overlap.Strips, func(strip topology.StripSpec) bool { return strip.RouteID != "" }) {
				return fmt.Errorf("overlap %q: %w", overlap.Name, err)
			}
		}
	}
	return checkSitesSupported(file, clusterVersion)
}

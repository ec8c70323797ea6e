package clusterstate

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// checkPropertiesSupported refuses a file with a property of a node or a field that clusterVersion lacks.
func checkPropertiesSupported(file *topology.File, clusterVersion version.Cluster) error {
	for index := range file.Fields {
		if err := file.Fields[index].CheckSupported(clusterVersion); err != nil {
			return fmt.Errorf("field %q: %w", file.Fields[index].Name, err)
		}
	}
	return checkSitesSupported(file, clusterVersion)
}

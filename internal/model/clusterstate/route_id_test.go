package clusterstate

import (
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestRouteIDNeedsTheFinalization(t *testing.T) {
	city := compileCity(t, 1, func(file *topology.File) { file.Overlaps[1].Strips[0].RouteID = "L" })
	if _, err := Create(city, CreationOptions{Origin: 1, ClusterVersion: version.Lowest}); err == nil || !strings.Contains(err.Error(), "route_id") {
		t.Errorf("the error at version %d is %v, expected one that names route_id", version.Lowest, err)
	}
	if _, err := Create(city, CreationOptions{Origin: 1, ClusterVersion: version.RouteIDs.Since}); err != nil {
		t.Error(err)
	}
}

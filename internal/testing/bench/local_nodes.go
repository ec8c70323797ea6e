package bench

import "github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"

// Nodes returns the cluster's processes.
func (c *LocalCluster) Nodes() localcluster.Group { return c.cluster.Nodes() }

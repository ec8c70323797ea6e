package topology

import "github.com/sarnhold-transit/sheafstore/internal/model/placement"

// Domain implements placement.Located.
func (p *Peer) Domain() placement.Domain { return placement.Domain{Machine: p.Machine} }

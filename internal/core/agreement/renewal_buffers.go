package agreement

import "github.com/sarnhold-transit/sheafstore/internal/format/wire"

// maxSpareRenewalBufferCount buffers take 250 KiB, and cover the renewals that one node has in flight.
const maxSpareRenewalBufferCount = 64

// renewalBuffer is the storage of one renewal, at its sender or its receiver. Allocating it each time made a seventh of a
// node's garbage (journal/decisions/rare-collections.md).
type renewalBuffer struct {
	entries   [wire.MaxRenewalEntries]wire.RenewalEntry
	endpoints [wire.MaxRenewalEntries]*Endpoint
}

// renewalBufferPool holds buffers whose endpoints are all nil.
type renewalBufferPool struct{ spares []*renewalBuffer }

func (p *renewalBufferPool) acquire() *renewalBuffer {
	if len(p.spares) == 0 {
		return new(renewalBuffer)
	}
	last := len(p.spares) - 1
	buffer := p.spares[last]
	p.spares[last], p.spares = nil, p.spares[:last]
	return buffer
}

func (p *renewalBufferPool) release(buffer *renewalBuffer) {
	if len(p.spares) < maxSpareRenewalBufferCount {
		clear(buffer.endpoints[:])
		p.spares = append(p.spares, buffer)
	}
}

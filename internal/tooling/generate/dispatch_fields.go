package generate

import "github.com/sarnhold-transit/sheafstore/internal/model/topology"

// FieldHolder is the exclusive field that AddDispatchProperties adds.
const FieldHolder = "holder"

const (
	// positionTolerance is 5 m. positionTTLMs allows for a feed that reports every 30 s and misses some reports.
	positionTolerance  = 500
	positionTTLMs      = 120_000
	occupancyTolerance = 0.1
	occupancyTTLMs     = 30_000
)

// AddDispatchProperties makes the measured fields of a NewFile keep one expiring reading for each tile, and adds FieldHolder.
// The benchmark's networks lack them, so that its figures stay comparable.
func AddDispatchProperties(file *topology.File) {
	for index := range file.Fields {
		switch field := &file.Fields[index]; field.Name {
		case FieldPosition:
			field.Supersedes, field.Tolerance, field.TTLMs = topology.SupersedesOwn, positionTolerance, new(int64(positionTTLMs))
		case FieldOccupancy:
			field.Supersedes, field.Tolerance, field.TTLMs = topology.SupersedesOwn, occupancyTolerance, new(int64(occupancyTTLMs))
		}
	}
	file.Fields = append(file.Fields, topology.FieldSpec{Name: FieldHolder, Type: "text", Exclusive: new(true)})
}

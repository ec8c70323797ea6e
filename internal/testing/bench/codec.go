package bench

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// packingCodec is the protobuf codec of the timed reads. It leaves the cells of a response encoded, as the unknown fields
// of a single Cell, which survives the client's joining of pages and sharing of calls. The city's reads return a million
// cells a second, and decoding them all took a quarter of the generator's CPU (journal/decisions/load-generator.md).
type packingCodec struct{}

// Name implements connect.Codec.
func (packingCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (packingCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

// Unmarshal implements connect.Codec.
func (packingCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	var cells *[]*sheafv1.Cell
	switch response := target.(type) {
	case *sheafv1.ReadOverlapResponse:
		cells = &response.Cells
	case *sheafv1.ReadTileResponse:
		cells = &response.Cells
	default:
		return proto.Unmarshal(data, message)
	}
	cellsNumber := message.ProtoReflect().Descriptor().Fields().ByName("cells").Number()
	var otherFields []byte
	cellFields := make([]byte, 0, len(data))
	for len(data) > 0 {
		number, _, length := protowire.ConsumeField(data)
		if length < 0 {
			return fmt.Errorf("decode %T: %w", message, protowire.ParseError(length))
		}
		if number == cellsNumber {
			cellFields = append(cellFields, data[:length]...)
		} else {
			otherFields = append(otherFields, data[:length]...)
		}
		data = data[length:]
	}
	err := proto.Unmarshal(otherFields, message)
	if len(cellFields) > 0 {
		// The client takes an unsettled first cell of a probe's response for an unconfirmed owner.
		pack := &sheafv1.Cell{Settled: true}
		pack.ProtoReflect().SetUnknown(cellFields)
		*cells = []*sheafv1.Cell{pack}
	}
	return err
}

// visitPackedCells passes the encoding of each cell in the packs of a packingCodec to visit.
func visitPackedCells(packs []*sheafv1.Cell, visit func(encoded []byte)) {
	for _, pack := range packs {
		for fields := pack.ProtoReflect().GetUnknown(); len(fields) > 0; {
			_, _, tagLength := protowire.ConsumeTag(fields)
			encoded, length := protowire.ConsumeBytes(fields[tagLength:])
			if length < 0 {
				visit(fields) // It is no Cell either, so the caller reports it.
				break
			}
			visit(encoded)
			fields = fields[tagLength+length:]
		}
	}
}

package bench

import (
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// checkedReadInterval is the number of responses of which one keeps its cells, to be checked.
const checkedReadInterval = 64

// statusCodec is the protobuf codec of the timed reads. It skips the cells of most responses, which the
// nodes still encode and send. The city's reads return a million cells a second, and decoding them took
// a quarter of the generator's CPU and most of its garbage (journal/decisions/load-generator.md).
type statusCodec struct{ responseCount atomic.Uint64 }

// Name implements connect.Codec.
func (*statusCodec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (*statusCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

// Unmarshal implements connect.Codec.
func (c *statusCodec) Unmarshal(data []byte, target any) error {
	message := target.(proto.Message)
	cells := message.ProtoReflect().Descriptor().Fields().ByName("cells")
	if cells == nil || c.responseCount.Add(1)%checkedReadInterval == 1 {
		return proto.Unmarshal(data, message)
	}
	var kept []byte
	for skipped := cells.Number(); len(data) > 0; {
		number, _, length := protowire.ConsumeField(data)
		if length < 0 {
			return fmt.Errorf("decode %T: %w", message, protowire.ParseError(length))
		}
		if number != skipped {
			kept = append(kept, data[:length]...)
		}
		data = data[length:]
	}
	return proto.Unmarshal(kept, message)
}

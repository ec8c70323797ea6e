package codec

import (
	"runtime"
	"sync"

	"google.golang.org/protobuf/proto"
)

// minLimitedBytes is a message that takes about a millisecond to convert, and under 10 MB in a generated decoder.
const minLimitedBytes = 256 << 10

// MaxConversionCount limits the large messages that are converted at once. Each runnable goroutine may delay the event loop
// by a time slice of 10 ms, so a few dozen would cause a failover.
var MaxConversionCount = min(max(runtime.GOMAXPROCS(0)-1, 1), 8)

var conversionSlots = make(chan struct{}, MaxConversionCount)

// limitConcurrency waits until a message of size bytes may be converted. Calls must not nest.
func limitConcurrency(size int) (release func()) {
	if size < minLimitedBytes {
		return func() {}
	}
	conversionSlots <- struct{}{}
	return func() { <-conversionSlots }
}

// generatedDecoderMutex admits one large message at a time to the generated decoders. A list of empty
// messages grows about fortyfold in them, before any limit on its length can be checked.
var generatedDecoderMutex sync.Mutex

func unmarshalGenerated(unmarshal func([]byte, proto.Message) error, data []byte, message proto.Message) error {
	if len(data) >= minLimitedBytes {
		generatedDecoderMutex.Lock()
		defer generatedDecoderMutex.Unlock()
	}
	return unmarshal(data, message)
}

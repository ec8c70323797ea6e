package codec

import (
	"hash/maphash"
	"sync/atomic"
)

// recentProducers holds the last producer ID of each hash. Most requests repeat one, and then share its memory.
var recentProducers [1024]atomic.Pointer[string]

var producerSeed = maphash.MakeSeed()

// internProducer returns string(name).
func internProducer(name []byte) string {
	if len(name) == 0 || len(name) > maxProducerBytes {
		return string(name)
	}
	slot := &recentProducers[maphash.Bytes(producerSeed, name)%uint64(len(recentProducers))]
	recent := slot.Load()
	if recent == nil || *recent != string(name) {
		recent = new(string(name))
		slot.Store(recent)
	}
	return *recent
}

package server

import "github.com/sarnhold-transit/sheafstore/internal/server/codec"

// prefetchEvents loads what the encoding of responses reads. They hold less than largeMessageBytes, or a single event.
func prefetchEvents(responses []watchResponse) {
	for step := range codec.PrefetchStepCount {
		for _, response := range responses {
			for index := range response.events {
				response.events[index].Prefetch(step)
			}
		}
	}
}

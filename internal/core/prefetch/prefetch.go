// Package prefetch asks the processor to load memory into its cache, and does not wait for it. No function changes anything.
//
// A node visits each of its thousands of strips and overlaps a few times in a second, so a write reads about a hundred cache lines
// that are not in the cache, most of them through the one before. A caller with a batch takes one pointer step for all of its
// elements before the next, so that the processor waits for those misses together (journal/decisions/cache-misses.md).
package prefetch

import "unsafe"

// BatchSize exceeds the misses that a core can have outstanding, and all that its elements refer to fits in the core's own cache.
const BatchSize = 64

// maxSliceBytes bounds the cost of a long slice or string, whose rest the processor predicts by itself.
const maxSliceBytes = 256

// LoadObject loads all of *object, unless that is nil.
func LoadObject[T any](object *T) {
	if object != nil {
		loadRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// LoadFields loads the fields of one struct from *first to *last.
func LoadFields[First, Last any](first *First, last *Last) {
	loadRange(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))-uintptr(unsafe.Pointer(first))+unsafe.Sizeof(*last))
}

// LoadSlice loads the first elements of slice.
func LoadSlice[T any](slice []T) {
	if len(slice) > 0 {
		loadRange(unsafe.Pointer(&slice[0]), min(uintptr(len(slice))*unsafe.Sizeof(slice[0]), maxSliceBytes))
	}
}

// LoadTail loads the element that an append to slice would write.
func LoadTail[T any](slice []T) {
	if len(slice) < cap(slice) {
		LoadObject(&slice[:len(slice)+1][len(slice)])
	}
}

// LoadString loads the first bytes of text.
func LoadString[Text ~string](text Text) {
	if len(text) > 0 {
		loadRange(unsafe.Pointer(unsafe.StringData(string(text))), uintptr(min(len(text), maxSliceBytes)))
	}
}

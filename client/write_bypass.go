package client

import (
	"slices"
	"strings"

	"connectrpc.com/connect"
)

// stripRefusalMessage is part of each refusal that concerns one strip and not the whole tile.
const stripRefusalMessage = "refuses writes to strip"

// overloadMessage is part of each refusal by a tile that needs fewer requests.
const overloadMessage = "is overloaded"

// writeBypass lets the requests for other keys leave while failed ones wait for a strip or for memory: in the backoff
// after its refusal, or at a new owner, which holds them until it has heard from a neighbour.
type writeBypass struct {
	// blockedKeys holds the key hashes of the failed and the deferred requests. It is nil outside such a wait.
	blockedKeys map[uint64]bool
	// deferred holds, in call order, the queued requests that must follow one of those.
	deferred []*writeRequest
}

func (b *writeBypass) isOpen() bool { return b.blockedKeys != nil }

func isStripRefusal(err error) bool { return strings.Contains(err.Error(), stripRefusalMessage) }

// isRefusedForItsKeys reports that the tile may accept other keys although r has a transient refusal. At its memory limit, a
// tile refuses the delete of an absent key.
func (r *writeRequest) isRefusedForItsKeys() bool {
	isAtLimit := connect.CodeOf(r.lastError) == connect.CodeResourceExhausted && !strings.Contains(r.lastError.Error(), overloadMessage)
	return isStripRefusal(r.lastError) || r.hasOnlyDeletes && isAtLimit
}

func (b *writeBypass) open(failed []*writeRequest) {
	b.blockedKeys = map[uint64]bool{}
	for _, request := range failed {
		b.blockKeys(request)
	}
}

func (b *writeBypass) blockKeys(request *writeRequest) {
	for index := 0; b.isOpen() && index < len(request.keyHashes); index++ {
		b.blockedKeys[request.keyHashes[index]] = true
	}
}

func (b *writeBypass) isBlocked(request *writeRequest) bool {
	return b.isOpen() && slices.ContainsFunc(request.keyHashes, func(hash uint64) bool { return b.blockedKeys[hash] })
}

// deferIfBlocked reports whether it has taken request.
func (b *writeBypass) deferIfBlocked(request *writeRequest) bool {
	if !b.isBlocked(request) {
		return false
	}
	b.blockKeys(request)
	b.deferred = append(b.deferred, request)
	return true
}

// close returns the deferred requests to the front of queued.
func (b *writeBypass) close(queued *queue[*writeRequest]) {
	if len(b.deferred) > 0 {
		*queued = queue[*writeRequest]{items: append(b.deferred, queued.list()...)}
	}
	*b = writeBypass{}
}

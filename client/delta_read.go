package client

import (
	"sync"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const (
	// maxReadBaseBytes holds the responses of about a hundred tiles and all their overlaps.
	maxReadBaseBytes = 16 << 20
	// readBaseOverheadBytes is the memory of a readBase and its slot in the map.
	readBaseOverheadBytes = 96
)

var (
	readOverlapSessionField = new(sheafv1.ReadOverlapRequest).ProtoReflect().Descriptor().Fields().ByName("session").Number()
	readTileSessionField    = new(sheafv1.ReadTileRequest).ProtoReflect().Descriptor().Fields().ByName("session").Number()
)

// readBases holds the latest response to each recent read, so that a node sends only what differs. It is safe for concurrent use.
type readBases struct {
	mutex sync.Mutex
	// byRequest has the result of hashReadRequest as its key. A collision only makes a delta larger.
	byRequest map[uint64]*readBase
	byteCount int
}

// readBase is a response, or none if checksum is 0. A call takes it out of readBases, and so owns it.
type readBase struct {
	requestHash, checksum uint64
	response              []byte
}

// hashReadRequest omits the session, which changes with each write.
func hashReadRequest(kind multiplex.Kind, request []byte) uint64 {
	hash, sessionNumber := uint64(kind), readOverlapSessionField
	if kind == multiplex.KindReadTile {
		sessionNumber = readTileSessionField
	}
	for len(request) > 0 {
		number, _, length := protowire.ConsumeField(request)
		if length < 0 {
			break
		}
		if number != sessionNumber {
			hash = xxh3.HashSeed(request[:length], hash)
		}
		request = request[length:]
	}
	return hash
}

func (b *readBases) takeBase(requestHash uint64) *readBase {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if base := b.removeBase(requestHash); base != nil {
		return base
	}
	return &readBase{requestHash: requestHash}
}

// returnBase evicts in the map's random order. Tiles are read in turn, for which evicting the oldest would miss every time.
func (b *readBases) returnBase(base *readBase) {
	if base.checksum == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.byRequest == nil {
		b.byRequest = map[uint64]*readBase{}
	}
	b.removeBase(base.requestHash)
	b.byRequest[base.requestHash] = base
	b.byteCount += readBaseOverheadBytes + cap(base.response)
	if b.byteCount <= maxReadBaseBytes {
		return
	}
	for requestHash := range b.byRequest {
		b.removeBase(requestHash)
		if b.byteCount <= maxReadBaseBytes {
			return
		}
	}
}

// removeBase needs the mutex.
func (b *readBases) removeBase(requestHash uint64) *readBase {
	base := b.byRequest[requestHash]
	if base != nil {
		delete(b.byRequest, requestHash)
		b.byteCount -= readBaseOverheadBytes + cap(base.response)
	}
	return base
}

var deltaBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// deltaDecoder passes Codec the response that a delta from base stands for, and makes that response the base.
type deltaDecoder struct {
	connect.Codec
	base *readBase
}

// Unmarshal implements connect.Codec.
func (d deltaDecoder) Unmarshal(delta []byte, message any) error {
	buffer := deltaBufferPool.Get().(*[]byte)
	defer deltaBufferPool.Put(buffer)
	response, checksum, err := multiplex.ApplyDelta(buffer, d.base.response, delta)
	d.base.checksum = checksum
	if err != nil {
		return newCodedError(connect.CodeUnavailable, "decode a response: %v", err) // The retry has no base.
	}
	if checksum != 0 {
		d.base.response = append(d.base.response[:0], response...)
	}
	return d.Codec.Unmarshal(response, message)
}

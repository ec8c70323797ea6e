package topology

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// The limits of a file that creates a cluster or is applied: twice a national network. Each node holds every tile's route,
// and the whole file in compressed form. A stored topology is not checked against them.
const (
	MaxNodeCount    = 4_096
	MaxFieldCount   = 65_536
	MaxTileCount    = 40_000
	MaxOverlapCount = 800_000
	// MaxFileBytes allows for 330 bytes of each overlap.
	MaxFileBytes = 256 << 20
)

// LimitError refuses a file for its size.
type LimitError struct{ message string }

func (e *LimitError) Error() string { return e.message }

func checkCount(kind string, count, limit int) error {
	if count <= limit {
		return nil
	}
	return &LimitError{fmt.Sprintf("the topology has more than the limit of %d %ss", limit, kind)}
}

// CheckCounts refuses a topology that exceeds a limit.
func CheckCounts(nodeCount, tileCount, overlapCount int) error {
	return cmp.Or(
		checkCount("node", nodeCount, MaxNodeCount),
		checkCount("tile", tileCount, MaxTileCount),
		checkCount("overlap", overlapCount, MaxOverlapCount),
	)
}

func (f *File) checkLimits() error {
	return cmp.Or(CheckCounts(len(f.Nodes), len(f.Tiles), len(f.Overlaps)), checkCount("field", len(f.Fields), MaxFieldCount))
}

var limitsByList = map[string]int{"nodes": MaxNodeCount, "fields": MaxFieldCount, "tiles": MaxTileCount, "overlaps": MaxOverlapCount}

// visitLimitedElements is visitElements for the list name of limitsByList. It fails at the first element beyond the limit.
func visitLimitedElements(decoder *jsontext.Decoder, name string, visit func(jsontext.Value) error) error {
	count, kind, limit := 0, strings.TrimSuffix(name, "s"), limitsByList[name]
	return visitElements(decoder, func(element jsontext.Value) error {
		count++
		if err := checkCount(kind, count, limit); err != nil {
			return err
		}
		return visit(element)
	})
}

// minCountedBytes is the text below which parsing is about as quick as a refusal must be.
const minCountedBytes = 1 << 20

// checkTextLimits refuses the text of a file before Parse has built its entries, in a tenth of the time and in no memory.
// It leaves every other problem to Parse.
func checkTextLimits(data []byte) error {
	if len(data) < minCountedBytes {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() == '"' {
		var token jsontext.Token
		token, err = decoder.ReadToken()
		if err != nil {
			break
		}
		name := token.String()
		if limitsByList[name] == 0 || decoder.PeekKind() != '[' {
			err = decoder.SkipValue()
			continue
		}
		err = visitLimitedElements(decoder, name, func(jsontext.Value) error { return nil })
	}
	if limitErr, isLimit := errors.AsType[*LimitError](err); isLimit {
		return limitErr
	}
	return nil
}

// sizeLimiter fails once its input has exceeded MaxFileBytes.
type sizeLimiter struct {
	input          io.Reader
	remainingBytes int
}

func (l *sizeLimiter) Read(buffer []byte) (int, error) {
	size, err := l.input.Read(buffer)
	l.remainingBytes -= size
	if l.remainingBytes < 0 {
		return 0, &LimitError{fmt.Sprintf("the topology is larger than the limit of %d MiB", MaxFileBytes>>20)}
	}
	return size, err
}

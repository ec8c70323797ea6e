package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
)

// ProcessHistoryName is a file in the data directory, with a line of processFormat for each entry of a ProcessHistory.
const ProcessHistoryName = "process-history"

const (
	processFormat = "%016x %016x\n"
	// maxProcessCount bounds the entries of a peer, and maxOwnProcessCount those of the directory's node. The latter are more, so that
	// they still include what a peer has last heard long ago.
	maxProcessCount, maxOwnProcessCount = 256, 1024
)

// ProcessHistory holds, by node ID, the nonces of the latest processes that a directory's node has heard from, in that order.
// Under the node's own ID, the last is the last that has run on the directory.
type ProcessHistory map[uint64][]uint64

// Add reports whether nonce is new for node. isOwn says that node is that of the directory.
func (h ProcessHistory) Add(node, nonce uint64, isOwn bool) (isNew bool) {
	if slices.Contains(h[node], nonce) {
		return false
	}
	limit := maxProcessCount
	if isOwn {
		limit = maxOwnProcessCount
	}
	h[node] = append(h[node][max(len(h[node])+1-limit, 0):], nonce)
	return true
}

// HasLaterProcess reports that h has a process of node after the last in own, which is the history in that node's directory.
// A full list that shares no process with own may have dropped that one, and counts as later, unless one of witnesses has
// its last process before one of own.
func (h ProcessHistory) HasLaterProcess(node uint64, own ProcessHistory, witnesses ...ProcessHistory) bool {
	if len(own[node]) == 0 {
		return false
	}
	isOwn := func(nonce uint64) bool { return slices.Contains(own[node], nonce) }
	if len(h[node]) >= maxProcessCount && !slices.ContainsFunc(h[node], isOwn) {
		return !slices.ContainsFunc(witnesses, func(witness ProcessHistory) bool {
			index := slices.Index(witness[node], h[node][len(h[node])-1])
			return index >= 0 && slices.ContainsFunc(witness[node][index+1:], isOwn)
		})
	}
	index := slices.Index(h[node], own[node][len(own[node])-1])
	return 0 <= index && index < len(h[node])-1
}

// Encode returns the content of the file.
func (h ProcessHistory) Encode() (content []byte) {
	for _, node := range slices.Sorted(maps.Keys(h)) {
		for _, nonce := range h[node] {
			content = fmt.Appendf(content, processFormat, node, nonce)
		}
	}
	return content
}

// ReadProcessHistory returns an empty history if the file at path is missing or malformed.
func ReadProcessHistory(path string) ProcessHistory {
	history := ProcessHistory{}
	content, _ := os.ReadFile(path)
	for line := range bytes.Lines(content) {
		var node, nonce uint64
		if _, err := fmt.Sscanf(string(line), processFormat, &node, &nonce); err != nil {
			return ProcessHistory{}
		}
		history[node] = append(history[node], nonce)
	}
	return history
}

// WriteProcessHistory replaces the file of directory with the result of Encode, atomically and durably.
func WriteProcessHistory(directory *os.Root, content []byte) error {
	return replaceFile(directory, ProcessHistoryName, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

// RemoveProcessHistory also works on a full disk.
func RemoveProcessHistory(directory *os.Root) error {
	if err := directory.Remove(ProcessHistoryName); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

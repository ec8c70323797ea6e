package scenario

import (
	"errors"
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestNodeAtItsMemoryLimitAcceptsOnlyDeletesOfExistingKeys(t *testing.T) {
	const existingPath, newPath = "first/first/note/existing", "first/first/note/new"
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	owner := s.GetNode("a")
	s.writeValue(existingPath, cell.NewText("kept"))
	owner.Submit(func(machine *node.Node) { machine.SetMemoryExhausted(true) })
	for path, value := range map[string]cell.Value{existingPath: cell.NewText("refused"), newPath: cell.Deleted} {
		_, err := s.tryWriteAt(owner, path, value)
		failure, isFailure := errors.AsType[*node.Error](err)
		s.require(isFailure && failure.IsRefused && failure.Code == node.CodeResourceExhausted, fmt.Sprint("a refusal of ", path, ", but the write returned ", err))
	}
	s.requireShownValue(existingPath, "kept")
	s.writeValue(existingPath, cell.Deleted)
	owner.Submit(func(machine *node.Node) { machine.SetMemoryExhausted(false) })
	s.writeValue(newPath, cell.NewText("written"))
}

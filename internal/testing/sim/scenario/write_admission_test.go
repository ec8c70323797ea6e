package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// submitRequest passes request to the owner of its tile, and waits for the answer.
func (s uncheckedScenario) submitRequest(request node.WriteRequest) (results node.WriteResults, err error) {
	s.t.Helper()
	isDone := false
	request.Tile = request.Writes[0].Strip.Tile
	request.Done = func(answer node.WriteResults, failure error) { isDone, results, err = true, answer, failure }
	s.GetOwner(request.Tile.Name).Submit(func(machine *node.Node) { machine.Write(&request) })
	s.waitUntil("the write to end", func() bool { return isDone })
	return results, err
}

func (s uncheckedScenario) makeWrite(path, text string) node.Write {
	return node.Write{Key: resolveKey(s.getOwnerOfPath(path), path), Value: cell.NewText(text)}
}

// writeFirstSequence submits one write as sequence 1 of producer.
func (s uncheckedScenario) writeFirstSequence(producer, path, text string) (node.WriteResults, error) {
	s.t.Helper()
	return s.submitRequest(node.WriteRequest{Producer: producer, Sequence: 1, Writes: []node.Write{s.makeWrite(path, text)}})
}

func (s uncheckedScenario) requireRefusalCode(err error, code node.Code) {
	s.t.Helper()
	refusal, isRefusal := errors.AsType[*node.Error](err)
	s.require(isRefusal && refusal.IsRefused && refusal.Code == code, fmt.Sprintf("a refusal with code %d, but the error is: %v", code, err))
}

func TestPreconditionAfterWriteOfSameKeyIsRefused(t *testing.T) {
	s := startUnchecked(t, makeBorderFile(1), 1)
	put := s.makeWrite("west/west/note/k", "put")
	create, createOther := s.makeWrite("west/west/note/k", "create"), s.makeWrite("west/border/note/k", "create")
	create.HasPrecondition, createOther.HasPrecondition = true, true
	for _, writes := range [][]node.Write{{create, create}, {put, createOther, create}} {
		_, err := s.submitRequest(node.WriteRequest{Writes: writes})
		s.requireRefusalCode(err, node.CodeInvalidArgument)
		s.requireShownValue("west/west/note/k", "absent")
	}
	_, err := s.submitRequest(node.WriteRequest{Writes: []node.Write{create, createOther, put}})
	s.require(err == nil, fmt.Sprint("a precondition on the first write of each key to pass, but: ", err))
	s.requireShownValue("west/west/note/k", "put")
}

func TestRetryAfterNameIsAddedAgainGetsFirstResult(t *testing.T) {
	withoutField := makeBorderFile(2)
	withoutField.Fields = withoutField.Fields[1:]
	for name, removal := range map[string]*topology.File{"strip": makeGroupFile(2, "abc def xyz", "west@a", "east@d"), "field": withoutField} {
		t.Run(name, func(t *testing.T) {
			s := startUnchecked(t, makeBorderFile(1), 1)
			first, err := s.writeFirstSequence("p", "west/border/note/k", "v")
			s.require(err == nil, fmt.Sprint("a commit, but: ", err))
			s.applyFile(removal)
			s.applyFile(makeBorderFile(3))
			results, err := s.writeFirstSequence("p", "west/border/note/k", "v")
			s.require(err == nil && results == first, fmt.Sprint("the first result, but the error is: ", err))
			_, err = s.writeFirstSequence("p", "west/west/note/k", "v")
			s.requireRefusalCode(err, node.CodeAlreadyExists)
			s.requireShownValue("west/border/note/k", "absent")
		})
	}
}

func TestRetryDoesNotCommitAgainOnTileThatIsAddedAgain(t *testing.T) {
	const path = "t3/line/note/k"
	s := startUnchecked(t, makeLineOfTiles(1, 3, 3), 1)
	producers := []string{"@1000:dated", "undated"}
	for _, producer := range producers {
		_, err := s.writeFirstSequence(producer, path, "first")
		s.require(err == nil, fmt.Sprint("a commit, but: ", err))
	}
	s.RunFor(settleTime)
	s.writeValue("t2/line/note/k", cell.NewText("later"))
	s.applyFile(makeLineOfTiles(2, 2, 2))
	s.applyFile(makeLineOfTiles(3, 3, 3))
	s.applyFile(makeLineOfTiles(4, 4, 4))
	var err error
	for _, producer := range producers {
		_, err = s.writeFirstSequence(producer, path, "first")
		s.requireRefusalCode(err, node.CodeOutOfRange)
	}
	s.requireShownValue(path, "later")

	_, datedErr := s.writeFirstSequence(s.getAdvisedProducer(path), path, "v")
	_, newTileErr := s.writeFirstSequence(producers[0], "t4/line/note/k", "v")
	s.RunFor(10 * time.Minute)
	_, undatedErr := s.writeFirstSequence("new", path, "v")
	err = errors.Join(datedErr, newTileErr, undatedErr)
	s.require(err == nil, fmt.Sprint("the producers that cannot be retrying to commit, but: ", err))
}

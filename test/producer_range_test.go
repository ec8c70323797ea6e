package test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// One node owns the tile, and the others forward.
func TestSuccessorIssuesTheStampOfANewProducerThroughEveryNode(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	makeRequest := func(stamp uint64, node string) *sheafv1.WriteRequest {
		writes := []*sheafv1.Write{newPositionWrite("east-bridge", "train", 1)}
		return &sheafv1.WriteRequest{Tile: "east", ProducerId: fmt.Sprintf("@%d:%s", stamp, node), Sequence: new(uint64(1)), Writes: writes}
	}
	retry := makeRequest(uint64(time.Now().Add(time.Hour).UnixMilli()), "ahead")
	waitUntil(t, func() error { return getError(f.getService("n0").Write(f.ctx, retry)) })
	f.replaceEast(func() {})
	f.waitUntilRedundant()
	f.readAgreed("east", "central-east")
	for _, node := range []string{"n0", "n1", "n2"} {
		_, err := f.getService(node).Write(f.ctx, retry)
		checkCode(t, err, connect.CodeOutOfRange)
		refusal, _ := errors.AsType[*connect.Error](err)
		stamp, ageMs := sheafv1.ParseExpiryHeaders(refusal.Meta())
		if ageMs == 0 {
			t.Errorf("the refusal of node %s has the metadata %v, expected an age", node, refusal.Meta())
		}
		checkNoError(t, getError(f.getService(node).Write(f.ctx, makeRequest(stamp, node))))

		stream := must(f.getService(node).WriteStream(f.ctx))(t)
		checkNoError(t, stream.Send(retry))
		if failure := must(stream.Receive())(t).Error; failure.GetMinProducerStamp() < stamp || failure.GetExpiryAgeMs() < ageMs {
			t.Errorf("the stream of node %s has the error %v, expected at least the stamp %d and the age %d", node, failure, stamp, ageMs)
		}
		checkNoError(t, errors.Join(stream.CloseRequest(), stream.CloseResponse()))
	}
	checkNoError(t, getError(f.connect(client.Config{}).Write(f.ctx, "east", newPositionWrite("east-bridge", "train", 2))))
}

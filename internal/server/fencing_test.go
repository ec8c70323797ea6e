package server

import (
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestRequestWithoutWritesFencesLowerSequences(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		for range 2 {
			_, err := west.client.Write(t.Context(), parseJSON(t, new(sheafv1.WriteRequest), `{"tile": "west", "producerId": "p", "sequence": "2"}`))
			requireNoError(t, err)
		}
		west.callJSON(t, "Write", `{"tile": "west", "producerId": "p", "sequence": "1", "writes": [`+validWrite+`]}`).checkRefusal(t, connect.CodeAborted, "never will")
	})
}

func checkForeignClientIsRefused(t *testing.T, header, value string) {
	t.Helper()
	west := startCluster(t).west
	west.callJSON(t, "Write", formatRequest(validWrite), header, value).checkRefusal(t, connect.CodeUnavailable, `expected "`+value+`"`)
	if cells := west.readLocalCells(t); len(cells) != 0 {
		t.Errorf("cells are %v, expected none", cells)
	}
}

func TestClientOfAnotherClusterIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		checkForeignClientIsRefused(t, sheafv1.ClusterIDHeader, "other")
	})
}

func TestClientOfAnotherOriginIsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		checkForeignClientIsRefused(t, sheafv1.ClusterOriginHeader, "1")
	})
}

func TestRequestWithoutWritesAndAWriteExcludeEachOtherAtOneSequence(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		for producer, writes := range map[string][2]string{"p": {"", validWrite}, "q": {validWrite, ""}} {
			prefix := `{"tile": "west", "producerId": "` + producer + `", "sequence": "1", "writes": [`
			_, err := west.client.Write(t.Context(), parseJSON(t, new(sheafv1.WriteRequest), prefix+writes[0]+`]}`))
			requireNoError(t, err)
			west.callJSON(t, "Write", prefix+writes[1]+`]}`).checkRefusal(t, connect.CodeAlreadyExists, "sequence")
		}
	})
}

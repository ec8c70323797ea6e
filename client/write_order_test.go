package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

// abandonWrites makes each of writes a request that ends with an unknown outcome. It returns a function that
// delivers their attempts late.
func (n *fakeNode) abandonWrites(t *testing.T, store *client.Client, writes []*sheafv1.Write) (deliver func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	attemptsByKey := map[string]*sheafv1.WriteRequest{}
	n.update(func() {
		n.chooseFault = func(request *sheafv1.WriteRequest) fault {
			if attemptsByKey[request.Writes[0].Key] = request; len(attemptsByKey) == len(writes) {
				cancel()
			}
			return faultFailBeforeApply
		}
	})
	var unfinished sync.WaitGroup
	unfinished.Add(len(writes))
	// The node answers nothing until all requests are queued.
	n.update(func() {
		for _, write := range writes {
			store.WriteAsync(ctx, tileName, []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) {
				if !errors.Is(err, client.ErrUnknownOutcome) {
					t.Errorf("error is %v, expected an unknown outcome", err)
				}
				unfinished.Done()
			})
		}
	})
	unfinished.Wait()
	n.injectFaults()
	return func() {
		n.update(func() {
			for _, request := range attemptsByKey {
				n.applyWrite(request)
			}
		})
	}
}

// listWrites returns more keys than one producer takes.
func listWrites(value int64) (writes []*sheafv1.Write) {
	for index := range 200 {
		writes = append(writes, newWrite(fmt.Sprint(index), value))
	}
	return writes
}

func TestAbandonedWritesDoNotOverwriteALaterBatch(t *testing.T) {
	for name, test := range map[string]struct {
		config client.Config
		faults []fault
	}{
		"default":        {},
		"failing fences": {faults: []fault{faultRefuse, faultRefuse, faultFailBeforeApply, faultFailAfterApply}},
		"DisableRetries": {config: client.Config{DisableRetries: true}},
	} {
		t.Run(name, func(t *testing.T) {
			node := startFakeNode(t)
			store := node.connect(t, test.config)
			deliver := node.abandonWrites(t, store, listWrites(1))
			node.injectFaults(test.faults...)
			if _, err := store.Write(t.Context(), tileName, listWrites(2)...); err != nil {
				t.Fatal(err)
			}
			deliver()
			for _, write := range listWrites(2) {
				if actual := node.getHistory(write.Key); !slices.Equal(actual, []int64{2}) {
					t.Fatalf("key %s has the history %v, expected [2]", write.Key, actual)
				}
			}
		})
	}
}

func TestBatchIsRefusedIfTheNodeRejectsFences(t *testing.T) {
	node := startFakeNode(t)
	store := node.connect(t, client.Config{})
	node.abandonWrites(t, store, listWrites(1))
	node.update(func() {
		node.chooseFault = func(request *sheafv1.WriteRequest) fault {
			if len(request.Writes) == 0 {
				return faultInvalid
			}
			return faultNone
		}
	})
	_, err := store.Write(t.Context(), tileName, listWrites(2)...)
	checkWriteError(t, err, client.ErrRefused, connect.CodeAborted)
	for _, write := range listWrites(2) {
		if _, err := store.Write(t.Context(), tileName, write); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := store.Write(t.Context(), tileName, listWrites(3)...); err != nil {
		t.Fatal(err)
	}
}

func TestTransientRefusalThroughAProxyProvesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		config          client.Config
		faults          []fault
		expectedError   error
		expectedHistory []int64
	}{
		"retry":               {client.Config{}, []fault{faultRefuseAfterApply}, nil, []int64{1}},
		"DisableRetries":      {client.Config{DisableRetries: true}, []fault{faultRefuseAfterApply}, client.ErrUnknownOutcome, []int64{1}},
		"old topology":        {client.Config{}, []fault{faultNotFoundAfterApply}, client.ErrUnknownOutcome, []int64{1}},
		"failed precondition": {client.Config{}, []fault{faultRefuse, faultFailPrecondition}, client.ErrRefused, nil},
	} {
		t.Run(name, func(t *testing.T) {
			node := startFakeNode(t)
			_ = node.server.Close()
			node.injectFaults(test.faults...)
			_, err := node.startNode(t, "proxy").connect(t, test.config).Write(t.Context(), tileName, newWrite("k", 1))
			if actual := node.getHistory("k"); !errors.Is(err, test.expectedError) || !slices.Equal(actual, test.expectedHistory) {
				t.Errorf("error is %v and history is %v, expected %v and %v", err, actual, test.expectedError, test.expectedHistory)
			}
		})
	}
}

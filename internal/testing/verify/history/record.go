// Package history defines the record of a verification run and its file format.
package history

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// Kind says what a record describes, and thereby the types of its Request and Response.
type Kind uint8

// The kinds of record. Their numbers are part of the file format.
const (
	KindWrite Kind = iota + 1
	KindReadOverlap
	KindReadTile
	// KindWatchOpen carries the request of a watch stream.
	KindWatchOpen
	// KindWatchEvents carries one response. Its Start is the last time at which the client waited for one.
	KindWatchEvents
	KindWatchClose
	KindNodeStatus
	KindClusterStatus
	KindEvent
	// KindProbe is a request for /readyz that got any answer. Its Stream identifies the connection, and so the process.
	KindProbe
	// KindTopology is the first answer of a node to GetTopology at each revision.
	KindTopology
	// KindBranchWrite and KindBranchRead are calls to the tiles of Fault.Branch. A read holds all pages of a tile.
	KindBranchWrite
	KindBranchRead
	// KindDispatchWrite and KindDispatchRead are calls to the tiles of model.File.Dispatch.
	KindDispatchWrite
	KindDispatchRead
	// KindChanges carries one response of a consumer, which Stream identifies. Its Start is that of the call.
	KindChanges
)

var kindNames = map[Kind]string{
	KindWrite: "Write", KindReadOverlap: "ReadOverlap", KindReadTile: "ReadTile", KindWatchOpen: "WatchOpen",
	KindWatchEvents: "WatchEvents", KindWatchClose: "WatchClose", KindNodeStatus: "GetNodeStatus",
	KindClusterStatus: "GetClusterStatus", KindEvent: "Event", KindProbe: "Probe", KindTopology: "GetTopology",
	KindBranchWrite: "BranchWrite", KindBranchRead: "BranchRead", KindDispatchWrite: "DispatchWrite", KindDispatchRead: "DispatchRead",
	KindChanges: "StreamChanges",
}

// Header describes a run.
type Header struct {
	Seed     uint64      `json:"seed"`
	Topology *model.File `json:"topology"`
	// KeyPrefix begins every key that the run wrote. Nobody else writes such a key.
	KeyPrefix string `json:"key_prefix"`
	// Strips lists the strips of Topology that the run wrote. It also wrote those that a later generation added.
	Strips []string `json:"strips"`
	// IgnoredFields lists the fields of an attached cluster that Topology omits.
	IgnoredFields []string `json:"ignored_fields,omitempty"`
	// BusiestOverlap, unless empty, names the overlap that got further writes and reads from both sides.
	BusiestOverlap string `json:"busiest_overlap,omitempty"`
	// StartTime is the wall clock at the start of the run, or just before it.
	StartTime time.Time `json:"start_time"`
	// PurgeDelay is the nodes' --purge-delay, or 0 if that is unknown.
	PurgeDelay time.Duration `json:"purge_delay,omitempty"`
	// ExternalFaults means that the cluster may have suffered faults that the history does not list.
	ExternalFaults bool `json:"external_faults"`
	// IsUnfinalized means that the cluster's upgrade was not finalized at the start, so that the run uses no feature that needs the finalization.
	IsUnfinalized bool `json:"is_unfinalized,omitempty"`
}

// Record is one attempt of a call, one watch response, or one Event. Times are offsets from the start of the
// run on one monotonic clock: Start is before the request was sent and End is after the response arrived.
// A history is ordered by End.
type Record struct {
	Kind       Kind
	Start, End time.Duration
	// WrittenAfter is a time after which the node provably wrote this watch response to its connection.
	WrittenAfter time.Duration
	// Node is the node that was called, or LibraryNode.
	Node string
	// NeverForward means that the request forbade Node to forward it.
	NeverForward bool
	// Owner and Epoch are the tile's owner as the response's headers name it, or "" and 0.
	Owner string
	Epoch uint64
	// Stream identifies the watch or write stream, and is 0 for a unary call.
	Stream   uint64
	Request  proto.Message
	Response proto.Message
	// Failure is set if the attempt failed.
	Failure *Failure
	Event   *Event
}

// LibraryNode is the Record.Node of a call through the Go client. It is not a valid name of a node.
const LibraryNode = "(Go client)"

// IsLibraryCall reports that the record covers all attempts of a call through the Go client, whose nodes, owners and epochs are unknown.
func (r *Record) IsLibraryCall() bool { return r.Node == LibraryNode }

// Failure is the error of an attempt.
type Failure struct {
	Code    connect.Code `json:"code"`
	Message string       `json:"message"`
	// FromNode distinguishes an error that the node sent from one of the transport or the client.
	FromNode bool `json:"from_node,omitempty"`
	// Refused means that the attempt certainly had no effect: the node said so, or no connection was made.
	Refused bool `json:"refused,omitempty"`
	// NotOwner means that the node refused because it does not own the tile.
	NotOwner bool `json:"not_owner,omitempty"`
}

// Phase is a step at the end of a run.
type Phase string

// The phases, in order.
const (
	// PhaseResolving begins when the load and the faults have ended. It retries writes with an unknown outcome.
	PhaseResolving Phase = "resolving"
	// PhaseConverging begins after the last write. It contains only local reads.
	PhaseConverging Phase = "converging"
	// PhaseFinal begins when the tiles were seen to be equal, or after the heal timeout.
	PhaseFinal Phase = "final"
	// PhaseComplete ends the final reads. The phases may then repeat.
	PhaseComplete Phase = "complete"
)

// Event is something that the runner did or saw outside the client API. One field is set.
type Event struct {
	Phase   Phase         `json:"phase,omitempty"`
	Fault   *Fault        `json:"fault,omitempty"`
	Skipped *SkippedFault `json:"skipped,omitempty"`
	// RecoveryFailure describes a cluster that did not recover from a fault, or a node that exited by itself.
	RecoveryFailure string `json:"stuck,omitempty"`
	// Releases replaces the previous such event. The first also describes the time before it.
	Releases *Releases `json:"releases,omitempty"`
	// Disagreements is the outcome of the search for a planted bias.
	Disagreements *Verdict `json:"disagreements,omitempty"`
}

// Releases describes the executables of a cluster that is being upgraded.
type Releases struct {
	// Version5Nodes lists the nodes that may run 6f7d712, which predates P3(d).
	Version5Nodes []string `json:"version_5_nodes"`
}

// Verdict is the outcome of a check that the run itself has made.
type Verdict struct {
	Failure string `json:"failure,omitempty"`
}

// Fault is an injected fault. It had no effect outside its record's Start and End, and was certainly in
// effect from From to Until.
type Fault struct {
	// Name is empty for a step of another fault.
	Name  string        `json:"name"`
	From  time.Duration `json:"from"`
	Until time.Duration `json:"until"`
	// Down lists the nodes that were stopped or paused.
	Down []string `json:"down,omitempty"`
	// DiskLost lists the nodes whose data directory was wiped, rolled back or damaged.
	DiskLost []string `json:"disk_lost,omitempty"`
	Cuts     []Cut    `json:"cuts,omitempty"`
	// BypassedCuts are those of one link between two sites, during some or all of the fault. They excuse nothing.
	BypassedCuts []Cut `json:"bypassed_cuts,omitempty"`
	// Lossy means that any peer message may have been lost or delayed.
	Lossy bool `json:"lossy,omitempty"`
	// SlewedClocks and FrozenClocks list the nodes whose monotonic clock ran up to 10% fast or slow, or stood still.
	SlewedClocks []string `json:"slewed_clocks,omitempty"`
	FrozenClocks []string `json:"frozen_clocks,omitempty"`
	// DeclaredLost lists the nodes that all others had been told were lost by From.
	DeclaredLost []string `json:"declared_lost,omitempty"`
	// Foreign lists the nodes that ran on the directory of another cluster.
	Foreign []string `json:"foreign,omitempty"`
	// IsOnlyFailure means that the cluster was healthy and redundant before, and had no other fault until the end. Down may
	// also list a site that failed earlier, if no tile then needed the other nodes.
	IsOnlyFailure bool `json:"is_only_failure,omitempty"`
	// Unhealthy lists the nodes that ran with a slow or full disk, with lossy links, or with one port unreachable.
	Unhealthy []string `json:"unhealthy,omitempty"`
	// MaxOutage limits the total outage of each tile. Unless IsIntermittent, the tiles must have left Unhealthy by then.
	MaxOutage      time.Duration `json:"max_outage,omitempty"`
	IsIntermittent bool          `json:"is_intermittent,omitempty"`
	// IsUniform means that Unhealthy lists every node, so that nothing may move.
	IsUniform bool `json:"is_uniform,omitempty"`
	// Topology is the generation that the fault applied, without the branch. Each one only adds to the previous one.
	Topology *model.File `json:"topology,omitempty"`
	// Branch is a new generation of the tiles, overlaps and fields that faults also remove.
	Branch *model.File `json:"branch,omitempty"`
	// IsUnconfirmed means that the command which applied Branch failed, so that it may take effect later or never.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// Cut drops every peer message from Senders to Receivers.
type Cut struct {
	Senders   []string `json:"senders"`
	Receivers []string `json:"receivers"`
}

// SkippedFault names a fault that the run did not inject.
type SkippedFault struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// IsAgreed reports whether every overlap of response is agreed.
func IsAgreed(response *sheafv1.ReadTileResponse) bool {
	return !slices.ContainsFunc(response.GetOverlaps(), func(state *sheafv1.OverlapState) bool {
		return state.GetStatus() != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	})
}

// newMessages returns an empty request and response of the types that kind carries.
func newMessages(kind Kind) (request, response proto.Message) {
	switch kind {
	case KindWrite, KindBranchWrite, KindDispatchWrite:
		return &sheafv1.WriteRequest{}, &sheafv1.WriteResponse{}
	case KindReadOverlap:
		return &sheafv1.ReadOverlapRequest{}, &sheafv1.ReadOverlapResponse{}
	case KindReadTile, KindBranchRead, KindDispatchRead:
		return &sheafv1.ReadTileRequest{}, &sheafv1.ReadTileResponse{}
	case KindWatchOpen, KindWatchEvents, KindWatchClose:
		return &sheafv1.WatchRequest{}, &sheafv1.WatchResponse{}
	case KindChanges:
		return &sheafv1.StreamChangesRequest{}, &sheafv1.StreamChangesResponse{}
	case KindClusterStatus:
		return &sheafv1.GetClusterStatusRequest{}, &sheafv1.GetClusterStatusResponse{}
	case KindTopology:
		return &sheafv1.GetTopologyRequest{}, &sheafv1.GetTopologyResponse{}
	default:
		return &sheafv1.GetNodeStatusRequest{}, &sheafv1.GetNodeStatusResponse{}
	}
}

// MarshalJSON returns the record in readable form, with times in seconds.
func (r *Record) MarshalJSON() ([]byte, error) {
	var messages [2]json.RawMessage
	for index, message := range []proto.Message{r.Request, r.Response} {
		if message == nil {
			continue
		}
		encoded, err := protojson.Marshal(message)
		if err != nil {
			return nil, fmt.Errorf("encode a %s record: %w", kindNames[r.Kind], err)
		}
		messages[index] = encoded
	}
	return json.Marshal(struct {
		Kind         string          `json:"kind"`
		Start        float64         `json:"start"`
		End          float64         `json:"end"`
		WrittenAfter float64         `json:"written_after,omitempty"`
		Node         string          `json:"node,omitempty"`
		NeverForward bool            `json:"never_forward,omitempty"`
		Owner        string          `json:"owner,omitempty"`
		Epoch        uint64          `json:"epoch,omitempty"`
		Stream       uint64          `json:"stream,omitempty"`
		Failure      *Failure        `json:"failure,omitempty"`
		Event        *Event          `json:"event,omitempty"`
		Request      json.RawMessage `json:"request,omitempty"`
		Response     json.RawMessage `json:"response,omitempty"`
	}{
		kindNames[r.Kind], r.Start.Seconds(), r.End.Seconds(), r.WrittenAfter.Seconds(), r.Node, r.NeverForward, r.Owner, r.Epoch,
		r.Stream, r.Failure, r.Event, messages[0], messages[1],
	})
}

package codec

import (
	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// EncodeLogRequest returns the request of SnapshotService.ReadLog.
func EncodeLogRequest(request node.LogRequest) *sheafv1.ReadLogRequest {
	return &sheafv1.ReadLogRequest{
		Tile: request.Tile, Origin: request.Origin, DocumentRevision: request.DocumentRevision,
		Reader: request.Reader, Cursor: encodeLogCursor(request.Cursor), MaxBytes: request.MaxBytes,
	}
}

// DecodeLogRequest reverses EncodeLogRequest.
func DecodeLogRequest(message *sheafv1.ReadLogRequest) node.LogRequest {
	return node.LogRequest{
		Tile: message.Tile, Origin: message.Origin, DocumentRevision: message.DocumentRevision,
		Reader: message.Reader, Cursor: decodeLogCursor(message.Cursor), MaxBytes: message.MaxBytes,
	}
}

// EncodeLogPage returns the response of SnapshotService.ReadLog.
func EncodeLogPage(page node.LogPage) *sheafv1.ReadLogResponse {
	return &sheafv1.ReadLogResponse{Data: page.Data, Next: encodeLogCursor(page.Next), OwnerEpoch: page.OwnerEpoch}
}

// DecodeLogPage reverses EncodeLogPage. message may be nil.
func DecodeLogPage(message *sheafv1.ReadLogResponse) node.LogPage {
	return node.LogPage{Data: message.GetData(), Next: decodeLogCursor(message.GetNext()), OwnerEpoch: message.GetOwnerEpoch()}
}

func encodeLogCursor(cursor replication.Cursor) *sheafv1.LogCursor {
	return &sheafv1.LogCursor{
		EpochNumber: cursor.Epoch.Number, AbortCount: cursor.Epoch.AbortCount, BranchNonce: cursor.BranchNonce,
		Offset: cursor.Offset, CommitEnd: cursor.CommitEnd,
	}
}

func decodeLogCursor(message *sheafv1.LogCursor) replication.Cursor {
	return replication.Cursor{
		Epoch: stored.Epoch{Number: message.GetEpochNumber(), AbortCount: message.GetAbortCount()}, BranchNonce: message.GetBranchNonce(),
		Offset: message.GetOffset(), CommitEnd: message.GetCommitEnd(),
	}
}

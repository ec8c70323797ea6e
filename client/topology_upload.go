package client

import (
	"bytes"
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/gzip"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/patch"
)

const (
	// A file from minPatchedFileBytes is sent as a patch. One above maxFileBytes is not, so that the controller refuses it.
	minPatchedFileBytes = 1 << 20
	maxFileBytes        = 256 << 20
	// maxPlainFileBytes is just below a node's highest limit on the request. 6f7d712 reads only plain files.
	maxPlainFileBytes = 48<<20 - 1<<10
)

// makePatch returns nil if the file must be sent whole.
func (c *Client) makePatch(ctx context.Context, file []byte) []byte {
	reply := c.router.latestReply.Load()
	if len(file) < minPatchedFileBytes || len(file) > maxFileBytes || reply == nil {
		return nil
	}
	response, err := callWithTimeout(ctx, c.config.ResponseTimeout, func(ctx context.Context) (*sheafv1.GetTopologyResponse, error) {
		return c.Service(reply.address).GetTopology(ctx, &sheafv1.GetTopologyRequest{MaxTileCount: 1, IncludeBlockHashes: true})
	})
	if err != nil || len(response.BlockHashes) == 0 {
		return nil
	}
	if patched := patch.Make(file, response.BlockHashes); len(patched) < len(file) {
		return patched
	}
	return nil
}

func isSizeRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	return isRefusal && refusal.Code() == connect.CodeInvalidArgument && strings.HasPrefix(refusal.Message(), "the request size exceeds")
}

func compressFile(file []byte) []byte {
	// The level is valid, and a bytes.Buffer never fails.
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = writer.Write(file)
	_ = writer.Close()
	return compressed.Bytes()
}

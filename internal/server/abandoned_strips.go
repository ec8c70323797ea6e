package server

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
)

// valueCheckTimeoutMs outlasts a failover of the tile that is read.
const valueCheckTimeoutMs = 2000

const abandonedStripAdvice = "Nothing was applied. Remove or rename the strip in the same file, which drops its cells at every tile; " +
	"or keep them, with the risk that a deleted value returns: replace the machines and start the lost tile's node with --recreate-lost-logs"

// waitForChange is waitForCommand for a change of the topology, whose value checks it runs.
func (s *Server) waitForChange(ctx context.Context, command controller.Command, send func(*sheafv1.CommandProgress) error) error {
	_, err := pollProgress(ctx, func() (*sheafv1.CommandProgress, error) {
		progress, err := s.stepCommand(ctx, command)
		if err == nil && progress.ValueCheck != nil {
			command.PassedValueCheck, err = progress.ValueCheck, s.runValueCheck(ctx, progress.ValueCheck)
		}
		return convertCommandProgress(progress), err
	}, send)
	return err
}

// runValueCheck refuses to keep a strip on which a value could outlive its delete (P11), or on which a join would need every tile (P8).
func (s *Server) runValueCheck(ctx context.Context, check *controller.ValueCheck) error {
	for _, strip := range check.Strips {
		refuse := func(reason string, arguments ...any) error {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("strip %q has a lost tile, and %s. %s",
				strip.Name, fmt.Sprintf(reason, arguments...), abandonedStripAdvice))
		}
		if !strip.KeepsFounder {
			return refuse("would keep only tiles that have joined it later, and may lack its cells")
		}
		for _, tile := range strip.Tiles {
			switch found, err := s.findValue(ctx, tile, strip.Name); {
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case err != nil:
				return refuse("tile %q, which may hold values that the lost tile has deleted, cannot be read: %v", tile, err)
			case found != nil:
				return refuse("tile %q holds values that the lost tile may have deleted, such as key %.80q of field %q", tile, found.Key, found.Field)
			}
		}
	}
	return nil
}

// findValue returns a cell of strip at the owner of tile that has a value, also as a conflict, or nil.
func (s *Server) findValue(ctx context.Context, tile, strip string) (*sheafv1.Cell, error) {
	request := &sheafv1.ReadTileRequest{Tile: tile, Strips: []string{strip}, Local: true, TimeoutMs: valueCheckTimeoutMs}
	for {
		page, err := s.readPageAtOwner(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, c := range page.Cells {
			if c.Value != nil || slices.ContainsFunc(c.Conflicts, func(conflict *sheafv1.Conflict) bool { return !conflict.Deleted }) {
				return c, nil
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return nil, nil
		}
	}
}

// readPageAtOwner forwards the read also if the command that needs it has been forwarded.
func (s *Server) readPageAtOwner(ctx context.Context, request *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
	tile, err := s.owners.ResolveTile(request.Tile)
	if err != nil {
		return nil, err
	}
	read := &forward.Read{Request: request, Reserve: func(size int) error { return s.reserveResponse(ctx, size) }}
	read.RunLocally = func(isReplicaRead bool) error {
		start, err := s.prepareTileRead(request, isReplicaRead, false)
		if err != nil {
			return err
		}
		return s.readLocally(ctx, tile, read, start)
	}
	if err := s.newForwardCall(ctx, tile).Read(ctx, read); err != nil {
		return nil, err
	}
	page := new(sheafv1.ReadTileResponse)
	return page, proto.Unmarshal(read.Response, page)
}

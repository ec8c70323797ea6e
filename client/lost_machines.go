package client

import (
	"context"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// RecordLostMachines states that machines are powered off and that their disks will never return, which ApplyOptions.AbandonWrites
// needs. It fails if the controller still reaches one. onProgress may be nil.
func (c *Client) RecordLostMachines(ctx context.Context, machines []string, onProgress func(*sheafv1.CommandProgress)) error {
	request, handle := &sheafv1.RecordLostMachinesRequest{Machines: machines}, adaptCallback[*sheafv1.RecordLostMachinesResponse](onProgress)
	return runCommand(ctx, c, sheafv1connect.SheafServiceClient.RecordLostMachines, request, handle)
}

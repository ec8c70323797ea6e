package client

import (
	"context"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// FinalizeUpgrade raises the cluster version to the highest that the controller supports, and returns it. The cluster can
// then no longer go back to the previous release. It fails with failed_precondition while a node of that release answers.
// onProgress may be nil.
func (c *Client) FinalizeUpgrade(ctx context.Context, onProgress func(*sheafv1.CommandProgress)) (clusterVersion uint32, _ error) {
	handleProgress := adaptCallback[*sheafv1.FinalizeUpgradeResponse](onProgress)
	handleResponse := func(response *sheafv1.FinalizeUpgradeResponse) {
		clusterVersion = response.ClusterVersion
		handleProgress(response)
	}
	err := runCommand(ctx, c, sheafv1connect.SheafServiceClient.FinalizeUpgrade, new(sheafv1.FinalizeUpgradeRequest), handleResponse)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return 0, newCodedError(connect.CodeFailedPrecondition,
			"the previous release still runs on the called node or on the controller; upgrade the nodes that 'sheaf status' lists as outdated")
	}
	if err != nil {
		return 0, err
	}
	return clusterVersion, nil
}

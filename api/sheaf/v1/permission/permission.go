// Package permission lists every route of a node's client port with what it requires of the caller's token.
// A node refuses a route that is not listed.
package permission

import (
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	api "github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// Requirement is what a route requires. A token is "limited" if it has tiles or labels.
type Requirement uint8

// The requirements.
const (
	// Denied is that of an unlisted route.
	Denied Requirement = iota
	// Public needs no token.
	Public
	// Metadata needs any token. The response shows names, placements and totals, and nothing else of a tile outside the token's limit.
	Metadata
	// ReadTiles needs any token whose limit includes each tile of the request. The node finds those in the fields tile and tiles of
	// each request message, and refuses a limited token if it has neither.
	ReadTiles
	// ReadCluster needs any token without a limit.
	ReadCluster
	// Survey is ReadCluster, or Metadata for a node that passes on its caller's token.
	Survey
	// WriteTiles needs the role write, and a limit that includes the tile of each write.
	WriteTiles
	// WriteCluster needs the role write without a limit.
	WriteCluster
	// Admin needs the role admin. Until the upgrade to cluster version 6 is finalized, write.token has that role.
	Admin
)

// Routes holds the requirements by the pattern of net/http.ServeMux.
var Routes = map[string]Requirement{
	"/":                       Public,
	"GET /readyz":             Public,
	"GET /livez":              Public,
	"/grpc.health.v1.Health/": Public,

	// Each call on a multiplexed connection has the requirement of its method.
	"GET " + multiplex.Path:                      Metadata,
	"/grpc.reflection.v1.ServerReflection/":      Metadata,
	"/grpc.reflection.v1alpha.ServerReflection/": Metadata,
	api.SheafServiceGetTopologyProcedure:         Metadata,
	api.SheafServiceGetTopologyFileProcedure:     Metadata,
	api.SheafServiceGetTileLinksProcedure:        Metadata,
	api.SheafServiceFindOverlapsProcedure:        Metadata,
	api.SheafServiceGetNodeStatusProcedure:       Metadata,
	api.SheafServiceGetClusterStatusProcedure:    Metadata,
	api.SheafServiceWatchOwnersProcedure:         Metadata,
	api.SheafServiceReadClockProcedure:           Metadata,
	api.SheafServiceLocateTileProcedure:          Metadata,

	api.SheafServiceReadOverlapProcedure:    ReadTiles,
	api.SheafServiceReadTileProcedure:       ReadTiles,
	api.SheafServiceWatchProcedure:          ReadTiles,
	api.ForwardServiceForwardWatchProcedure: ReadTiles,

	api.ChangeServiceStreamChangesProcedure:  ReadTiles,
	api.ChangeServiceForwardChangesProcedure: ReadTiles,

	"GET /metrics": ReadCluster,
	api.SheafServiceGetDisagreementsProcedure: ReadCluster,
	api.SurveyServiceCollectPairsProcedure:    ReadCluster,
	api.AccessServiceGetHistoryProcedure:      ReadCluster,

	api.SurveyServiceSurveySubtreeProcedure: Survey,

	api.SheafServiceWriteProcedure:           WriteTiles,
	api.SheafServiceWriteStreamProcedure:     WriteTiles,
	api.ForwardServiceForwardWritesProcedure: WriteTiles,

	api.SnapshotServiceReadSnapshotStateProcedure: WriteCluster,
	api.SnapshotServiceReadLogProcedure:           WriteCluster,

	api.SheafServiceApplyTopologyProcedure:       Admin,
	api.SheafServiceMoveTileProcedure:            Admin,
	api.SheafServiceDrainProcedure:               Admin,
	api.SheafServiceUndrainProcedure:             Admin,
	api.SheafServiceInitClusterProcedure:         Admin,
	api.SheafServiceDeclareLostProcedure:         Admin,
	api.SheafServiceRecordLostMachinesProcedure:  Admin,
	api.SheafServiceFinalizeUpgradeProcedure:     Admin,
	api.ForwardServiceTryAddressesProcedure:      Admin,
	api.RecoveryServiceAcceptDataLossProcedure:   Admin,
	api.RestoreServiceGetRestoreTargetProcedure:  Admin,
	api.RestoreServiceStepRestoreProcedure:       Admin,
	api.RestoreServiceRestoreTileProcedure:       Admin,
	api.ClaimServiceResetClaimsProcedure:         Admin,
	api.AccessServiceCreateTokenProcedure:        Admin,
	api.AccessServiceRevokeTokenProcedure:        Admin,
	api.AccessServiceListTokensProcedure:         Admin,
	api.AccessServiceRecordAcceptedLossProcedure: Admin,
}

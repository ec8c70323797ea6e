package clusterstate

import "github.com/sarnhold-transit/sheafstore/internal/format/codec"

// ClaimsReset is the latest statement of an operator that no holder of a claim which the cluster has lost still acts on it.
// It covers the losses that had happened by then, which each field identifies in its own terms. It needs version.Claims.
//
//	| Revision: v | Generation: v | RestoredTileRevision: v | HasLostLog: 1 |
type ClaimsReset struct {
	// Revision is the one that has the reset, or 0 if there was none. Generation is that of its topology.
	Revision, Generation uint64
	// RestoredTileRevision was Restore.TileRevision.
	RestoredTileRevision uint64
	// HasLostLog reports a recreation or an accepted loss since. That log may have held the claims of a departed
	// deciding tile, so each strip that has had a takeover counts its claims as lost.
	HasLostLog bool
}

// ResetClaims makes a revision from BeginRevision cover every loss so far.
func (s *State) ResetClaims() {
	s.ClaimsReset = ClaimsReset{Revision: s.Revision, Generation: s.Document.Generation, RestoredTileRevision: s.Restore.TileRevision}
}

const claimsResetTag SectionTag = 15

func init() { stateSections.register(claimsResetTag, appendClaimsReset, readClaimsReset) }

func appendClaimsReset(buffer []byte, s *State) []byte {
	if s.ClaimsReset == (ClaimsReset{}) {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, s.ClaimsReset.Revision, s.ClaimsReset.Generation, s.ClaimsReset.RestoredTileRevision)
	return codec.AppendFlags(buffer, s.ClaimsReset.HasLostLog)
}

func readClaimsReset(d *codec.Decoder, s *State) {
	s.ClaimsReset = ClaimsReset{Revision: d.ReadVarint(), Generation: d.ReadVarint(), RestoredTileRevision: d.ReadVarint()}
	d.ReadFlags(&s.ClaimsReset.HasLostLog)
}

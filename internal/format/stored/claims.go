package stored

// The records of a tile that decides claims; see package claim. They need version.Claims.
//
//	| RecordTakeover: 1   | Strip: 8 | Watermark: v |
//	| RecordClaimsLost: 1 | Revision: v |
const (
	// RecordTakeover states that the tile has held every claim of the strip's earlier deciding tiles. Those tiles may have
	// admitted producers with issue times up to Watermark.
	RecordTakeover RecordType = 25
	// RecordClaimsLost states that the log may lack claims that the tile had granted by Revision of the cluster state.
	RecordClaimsLost RecordType = 26
)

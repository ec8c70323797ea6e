package tile

import (
	"time"
)

// defaultMaxUnloggedBytes is one append, which every supported link commits in time.
const defaultMaxUnloggedBytes = 256 << 10

// Settings holds the settings of a node's tiles. Start from NewSettings.
type Settings struct {
	// HasColdBackups logs the cells that a tile learns only when their strip is sealed. It saves log bytes and
	// makes a new owner fetch those cells from its neighbours, which is why it is off (journal/decisions/learned-cells.md).
	// Turn it on if links to the backups are scarcer than the time of a failover.
	HasColdBackups bool
	// DisableShortcuts leaves a wide strip to its overlaps alone. It is the baseline for mixing
	// measurements (journal/decisions/mixing.md): it saves the broadcast and costs one hop per tile. Turn it on
	// only if tiles that share no overlap cannot reach each other.
	DisableShortcuts bool
	// ProducerRetention is how long a tile remembers an idle producer at least, and so the retry window of a
	// producer ID without an issue time. MaxProducerCount limits a tile's producers with an issue time, and a quarter of those
	// without. ReceiptBytes is the size of a tile's receipts from which it drops old ones. Each costs memory and log.
	ProducerRetention time.Duration
	MaxProducerCount  int
	ReceiptBytes      int
	// PurgeDelay is the least age of a delete before its key is purged, which takes up to twice as long. A longer delay
	// shows deletes for longer, and keeps the timestamps of a tile whose clock is further behind. It costs their memory.
	PurgeDelay time.Duration
	// While IgnoresCommonWatermark returns true, a tile purges a delete that other tiles may lack, which can lose a conflict. Only tests set it, to
	// produce the states that releases with stored format 2 or 3 can leave.
	IgnoresCommonWatermark func() bool
	// ChangeRetention is how long a tile that a stream of changes has read keeps its trimmed log, and ChangeRetentionBytes how much
	// memory all those of the node may take, or 0 for the default of package retention. They bound the time for which a consumer may
	// stop, and cost that memory and up to four times as much disk (journal/decisions/change-retention.md).
	ChangeRetention      time.Duration
	ChangeRetentionBytes int64
	// LargeCellCount is the size from which a new owner also records the changes in a tile's log for resumed watches, and from
	// which the snapshots of an overlap are paced. A smaller value saves snapshots, and slows the loading of small tiles.
	LargeCellCount int
	// MinRewriteBytes is the length of a tile's log below which its owner does not rewrite it. A larger value
	// saves traffic and costs memory on the owner and both backups.
	MinRewriteBytes int
	// MaxUnloggedBytes bounds the cells of its neighbours that a tile shows before it has logged them. Only tests lower it.
	MaxUnloggedBytes int
	// MaxStagedBytes bounds a neighbour's cells of one wide strip that wait for their proof. One record logs them, so a larger
	// value delays the clients' commits on slow links. Only tests lower it.
	MaxStagedBytes int
}

// NewSettings returns the default settings.
func NewSettings() Settings {
	return Settings{
		ProducerRetention: 10 * time.Minute,
		MaxProducerCount:  1 << 14,
		ReceiptBytes:      1 << 20,
		PurgeDelay:        20 * time.Second,
		ChangeRetention:   15 * time.Minute,
		LargeCellCount:    2000,
		MinRewriteBytes:   128 << 10,
		MaxUnloggedBytes:  defaultMaxUnloggedBytes,
		MaxStagedBytes:    64 << 10,
	}
}

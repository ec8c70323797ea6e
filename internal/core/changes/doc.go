// Package changes turns a tile's log into its stream of changes.
//
// Each request of a client is one stored.RecordWrite in the log of its own tile, and committed bytes have the same offsets at every later
// owner. The stream is therefore the log without its other records, and a position is an offset. Writing costs nothing extra. The
// parts of the mechanism are:
//
//	Lease    The first reader makes the owner log that the replicas retain what they trim (package retention). It ends after the
//	         retention's duration without a reader. A log rewrite restates it, so it survives trims and failovers.
//	         A tile that an apply has added begins one with its first log rewrite, since a stream may learn of the tile late.
//	         So does a tile that has gained a label.
//	Notices  A tile expires the values of all writers, and learns expiries from its neighbours. Only the writer logs a notice.
//	Reader   Runs in the event loop of a confirmed owner, and copies pages of committed bytes. It parses nothing.
//	Decoder  Runs on another goroutine, decompresses the pages, and yields the changes and the cursor.
//
// A record is compressed against those since the last reset point, so a cursor names that too, and a resumed Decoder begins there:
//
//	... | reset point | record | record | record | record ...
//	    ^ Cursor.ResetOffset            ^ Cursor.Offset
//	    '------- Cursor.Checksum -------'
//
// Invariants:
//
//  1. A cursor is issued only after an active lease has committed, so every later owner retains the bytes after it.
//  2. A cursor covers at least one record. Its checksum then shows whether the log is of the same history, after any number of
//     elections. The lease's LogID tells apart logs that share no history: those of other clusters, restores and recreated tiles.
//     An accepted loss draws a new one too.
//  3. Only an owner that was confirmed after the reader began judges a cursor. A deposed one lacks the end of the log.
package changes

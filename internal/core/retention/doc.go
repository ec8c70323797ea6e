// Package retention keeps the bytes that a replica trims from its log, for the streams of package changes.
//
//	0        floor                                               log start         commit end
//	| given up | segment | segment |   missing   | segment | segment | the replica's log |
//
// While a tile's owner says so, each replica turns what it trims into a segment, which shares the log's pages. A segment is committed
// and immutable, and begins where the compression was reset. No commit, election or catch-up reads one or waits for one, so retention
// cannot delay a write or a failover (journal/decisions/change-retention.md).
//
// Each node drops its segments by itself, by raising a tile's floor: after Options.Duration on its monotonic clock, and sooner, oldest
// first, if they exceed its byte limit, its free memory or its disk (limits.go).
// Once it has space again, it copies those like missing ones. Until then, a stream reads them from another replica (remote_read.go),
// and waits for one that is absent (waits.go).
//
// A replica that is new, or whose log was replaced after an outage, lacks segments. It copies them in the background, within the
// gossip budget, and first those for which a stream waits (copy.go):
//
//	D -> A  RetainedFetch(offset)
//	A -> D  RetainedReply           A lacks offset too, and names its floor and its next segment
//	D -> B  RetainedFetch(offset)
//	B -> D  RetainedReply(data)     D asks B for the rest of that segment, and then for the next missing offset
//
// A repair may replace the only replica that has some segments while it is down. That former replica is therefore asked too, and is
// not released while the owner lacks any. It answers from the prefix that it shares with the asking replica's header.
//
// Invariants:
//
//  1. A segment holds the bytes that the replica's present history has at its offsets.
//  2. Segments do not overlap each other or the replica's log.
//  3. A replica gives up missing bytes only if every other has answered that it lacks them, if one has given them up itself, or
//     if they have been missing for Options.Duration.
package retention

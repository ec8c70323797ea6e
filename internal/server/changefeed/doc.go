// Package changefeed serves StreamChanges. The called node runs a Stream, which has one feed for each node that owns some of its
// tiles, itself included. At the other end of a feed, a Source reads and encodes those tiles:
//
//	client -> F   StreamChanges(cursors)
//	F -> A        subscribe(1, west, cursor), subscribe(2, east, cursor)
//	A -> F        part(1, changes, cursor)       F passes the bytes on undecoded, and remembers the cursor
//	A -> F        part(2, failure: B owns it)
//	F -> B        subscribe(3, east, cursor)
//
// A tile has one subscription at a time, which begins at the last cursor that the client was sent. Parts of its earlier subscriptions
// are dropped. So the client gets each change once and in order, whatever fails, and the number of calls follows the nodes.
//
// After the start (start.go), nothing is queued. A slow client blocks its Stream, flow control then blocks the Sources,
// and the changes wait in the retained logs.
package changefeed

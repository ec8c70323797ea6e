// Package expiry flags the values that a tile has held for longer than their field's TTL.
//
// An expiry is a change of the register: the same write, with cell.Freshness.IsExpired. The tile commits it in its log, and it
// then spreads over the overlaps like any change. It has no version of its own, so it loses to a refresh wherever the two meet, and
// any number of tiles may make it. A deposed owner commits nothing, and so expires nothing.
//
// Every tile of a strip expires every value that it holds, whoever wrote it. That covers a writer which is cut off or has left
// the strip, and needs no broadcast. A tile holds a value only after its commit, so no tile is early. For A - B - C:
//
//	A, B, C     hold A's write, and stamp it with their own tile time
//	A           is cut off
//	B, C        each commits the flag once its tile time has advanced by the TTL; B - C agrees on the expired value
//
// No expiry rests on a comparison of two machines' clocks, which may only delay it (alignment.go).
// A tile's time advances only while it has an owner (clock.go), and its log carries that time
// and the stamps to the next owner, in stored.RecordAges. A failover thus delays an expiry by the outage and at most one
// checkpoint interval. That interval begins short in each owner epoch, so elections cannot postpone an expiry for ever.
// While such a delay exceeds a second, the value's strip is not agreed (overdue.go).
//
// Invariants:
//
//  1. Along a tile's log and in its owner, tile time advances no faster than true time.
//  2. A stamp is no earlier than the tile time at which the tile first held the value.
//  3. A stamp enters the log after its value. A lost stamp makes an expiry late, never early.
//
// The rejected alternatives compare the write's timestamp with a wall clock, or filter at read time (journal/decisions/expiry.md).
package expiry

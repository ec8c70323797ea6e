// Package migration turns the logs of stored format 1, one for each node, into the first epoch of each
// tile. Like the rest of the core it is deterministic and performs no I/O.
//
// The whole cluster stops for the upgrade, so the logs of format 1 never change again. The steps are:
//
//  1. Convert reduces a data directory's blocks to its frozen replicas. The storage installs them
//     atomically, and every later checkpoint repeats them.
//  2. When no replica of a tile has an epoch of format 2, the node that owned it in
//     format 1 asks its witnesses for their replicas of its log. It adopts the greatest by (epoch,
//     length), fetches it, compares it with the others, and splits it by tile. A node with an old or empty
//     directory does the same, and no other node does it in its place.
//  3. Each part becomes the base of its tile's first epoch, numbered above every old incarnation.
//  4. Each holder of a frozen replica asks that node until all of its tiles are on all their voters, and
//     then drops the replica.
//
// A crash before step 3 repeats step 2, which changes nothing. After step 3 the tile's epoch outranks
// format 1, even if an old directory brings a frozen replica back.
//
// A committed record is on two of a log's three replicas, and at most one disk is lost or old. The
// greatest of all three therefore holds it. Replicas are never split on their own, because an older
// epoch may end in records that were aborted.
package migration

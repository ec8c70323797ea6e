// Package restore holds a tile while a snapshot is restored into its cluster.
//
// The command (package restorer) drives a restore. The cluster state records its phase, and while that is incomplete every
// tile's owner runs a ClosedTile, which serves no client, exchanges nothing with its neighbours and builds no cells:
//
//	command -> tiles       Inspect             any write ends the command before it changes anything
//	command -> controller  RestoreClosing      each owner hands its tile over to a ClosedTile
//	command -> tiles       Inspect             the tile commits a record, and so elects no node that lacks that revision.
//	                                           If a write has come first, the command or the controller ends the restore
//	command -> controller  RestoreLoading      one revision replaces every tile with a new one of the same name
//	command -> tiles       Load(part 0, 1 ...) the records of a part, and then a stored.RecordRestore that counts it
//	command -> controller  RestoreComplete     each owner hands its tile over to the ordinary state machine
//	command -> tiles       Inspect             until each is open
//
// A repeat after an interruption takes the restore over, and replaces the tiles again. It therefore does not matter which
// snapshot the interrupted command was loading, or which of its requests are still under way.
//
// Invariants:
//
//  1. A tile that has answered Inspect as closed by an attempt commits no write unless that attempt ends in RestoreNone.
//  2. A tile that takes the snapshot is known only to nodes that know of the restore, and opens only after RestoreComplete.
//  3. At RestoreComplete, every part of every tile has committed.
//  4. A replica of such a tile answers a read only if its own log holds the last part.
package restore

// Package store is the directory of an archive: it appends what an archiver receives, converts that to Parquet, and replays it.
//
//	archive.json          the format and the cluster
//	journal/N             segment N while it is open: batches of records (journal.go)
//	changes/N.parquet     its changes, by tile and position (rows.go)
//	borders/N.parquet     its watch events, by overlap and time
//	segments/N            its descriptor: times, checksums of both tables, and every tile's cursor (descriptor.go)
//	catalog               a cache of the descriptors' times (catalog.go)
//	damaged/              journals that had an invalid end
//
// A Writer appends a batch to the last journal and syncs it. A batch holds each tile's cursor beside its changes, so any prefix of the
// journals is a point from which to resume. Once a journal is large or old, it is sealed: its tables are written, then its descriptor,
// and then the journal is deleted. After a crash, Open repeats those steps, which replace the same files with the same changes.
//
// The segments of one Writer are a run. Each batch ends with a horizon, and the archiver promises that no later event of the run has
// a time at or below it. A segment thus covers the times between two horizons, and only such times have a record.
//
// A run begins with a snapshot of each overlap. Sealing repeats an overlap's cells as a checkpoint in one of every checkpointPeriod
// segments, and after many rows. Replay reads backwards to the last snapshot or checkpoint, so its time does not grow with the archive.
//
// Invariants:
//
//  1. A segment's tables are complete if its descriptor exists, and never change afterwards.
//  2. The batches of a run are numbered, and nothing is resumed or replayed across a missing one.
//  3. Every byte that is read has a checksum, including Parquet's footers, which have none of their own.
//
// journal/decisions/archive.md has the alternatives.
package store

// Package replication keeps a node's log durable on two machines.
//
// A log is a byte stream of length-prefixed records, addressed by offset. Its Owner holds one
// replica, and the Backup role of two other nodes holds one each. Backups never parse records.
//
// Commit. A record commits when it is durable on the owner and on either counted backup. The owner
// sends to one backup while its own fsync runs, and hedges to the other if that one is late.
//
// Abort. If a record misses commitTimeout, the owner durably starts an epoch that ends the log at
// the commit offset, and only then fails the pending records.
//
// Recovery. A node cannot tell that its disk is old, so every start is a recovery: query the
// backups, persist a higher incarnation, have them fence lower ones, adopt the greatest log by
// (epoch, length), and make a new epoch of it durable on the owner and a backup.
//
// Exclusion. A backup that stays silent is left out of the next epoch's header, so that a later
// recovery can use the other alone.
//
// Invariants:
//
//  1. A replica takes an epoch only atomically with the whole log that the epoch began with.
//     Otherwise an almost empty replica would win the comparison of logs.
//  2. The fence is stored apart from the epoch, so a fenced empty replica does not win it either.
//  3. While a backup may hold a header that names it alone, the other backup does not count.
//     Otherwise a recovery with the first alone would miss committed records.
//  4. A backup's reply describes only what is already durable.
//
// Snapshots are ordinary records: the node rewrites its live state into the log and then trims what
// came before. A lagging backup therefore needs no second transfer protocol; it receives the log
// from its start. The rejected alternative, folding the log on each replica, parses every write
// three times and needs background work on one-core machines (journal/log-snapshots.md).
package replication

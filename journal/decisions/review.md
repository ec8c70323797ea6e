# Review: what the simulator could not see

## Problem

The randomized simulation runs small topologies with small requests, and no time passes while a node
computes. It therefore cannot see a fault that needs bulk data, a counter at its limit, or processor
time. This review read the protocol packages, the storage, the daemon, the transport, the server's
write path and the client's retries for such faults. It found no lost write and no false agreement.

Times are from a shared 32-core AMD EPYC machine with a load average near 70; each is the worst of three
runs unless it says otherwise. The runs were consecutive, not alternating.

## Faults

| Fault | How it showed | Fix |
|---|---|---|
| A snapshot wrote a producer's 128 receipts as one record, up to 32 MB after 10,000-write requests. If that missed the commit timeout, the abort took the clients' writes with it, and the next snapshot began at once with the same record. | `TestSnapshotOfLargeReceiptsAbortsNoWrite`: request 128 failed. | Receipts are split over steps, with a sequence as the cursor. |
| An abort restarted the snapshot. With outages more frequent than a snapshot's duration, the log grew by every attempt and was never trimmed. | `TestSnapshotResumesAfterAbort`: no trim in 20 outages. | Only the aborted step is repeated. |
| Each read of an overlap copied all its cells in the event loop, before the server's memory limit applied. | `TestConcurrentReadsShareOneCellList`: 100 lists for 100 reads. | Reads that end together share one list for each overlap. A single cached list was not enough: timeouts on two overlaps alternate. |
| One round can end thousands of tile reads, and each built its page of 10,000 cells at once. | On real processes, 2,000 concurrent reads of a tile of 100,000 cells delayed a write by 0.95 to 1.49 s. `TestLargeTileReadsEndInSeparateFlushes` | A flush builds about 20,000 cells of pages: 0.07 to 0.17 s. |
| Each gossip message scanned the whole backlog three times, so draining it took quadratic time. | See below. | Summaries of blocks of 256 entries. |
| The client moved a key to another producer although an abandoned attempt could still arrive, which could then overwrite the newer write. | `TestKeyStaysOnProducerOfAbandonedAttempt` | The key stays until a higher sequence commits. |
| Incarnation 2^22 wrapped in an overlap's version. A node that crashes once a second gets there in 49 days. | `TestNodeStopsWhenIncarnationsAreExhausted` | The node refuses to start. |
| The backlog and `Restrict` searched an overlap's strips linearly, for every cell. | `Restrict` took 1,107 ns with 5,000 strips. | Binary search: 168 ns. |
| A release in the middle of a staged transfer made the backup panic. Only a malformed message causes one. | 1 of 1,500 simulations in which one datagram in 30 had a byte changed. No other panic appeared. | The staged log is dropped too. |

### The backlog

| Measurement | Before | After |
|---|---|---|
| One datagram from 10,000 cells (`go test ./internal/reconcile -bench Select`) | 0.66 ms | 0.50 ms |
| One datagram from 1,000,000 cells | 15.1 ms | 0.52 ms |
| Simulating the repair of 1,000,000 cells at the default budget, 4.75 s of simulated time (one run) | 13.5 s | 3.6 s |

A real node would have been bound by its processor, not by the budget, and each message would have
delayed the commits behind it. The remaining half millisecond is the sort of 4,096 candidates. One running sum of the
energies is simpler than block summaries, but a cell's energy can be 1e200, and subtracting that erases
the rest.

## Wrong guesses

- The first version of the receipt test limited the bandwidth, and passed. The results of one request
  repeat one timestamp, so they compress to almost nothing. What bounds such a record is the window of
  two 256 KiB appends for each round trip, so the test uses a long round trip.
- Refused requests create no cells, a precondition list is cut at the strip's width, and timestamps begin
  below 2^63 and grow by one for each write, so none of these needed a change.
- The race detector reported nothing: in the tests of the client, server, daemon, transport and
  storage, in the end-to-end load and damage tests, and in 40 s of `sheaf verify --seed 4242`.

## Late conflicts

`sheaf verify` counted 3 cells in 351,040 that listed a write beside its indirect successor, with only
10 tiles, although the documentation required more than 16. A scenario reproduced one cause. A log holds
deltas, which name only direct predecessors, so a wiped tile recovers its write Z without knowing that
Y superseded X. A neighbour that holds only X then makes X a conflict until Y's context arrives. No
promise is broken. Logging whole contexts would add 17 bytes to most writes of a border, so the limit is
documented instead.

## Left as it is

These were found by reading, and not measured.

- One cell is one record. A thousand concurrent texts of 64 KiB under one key would miss the commit
  timeout in every snapshot.
- A backup installs a staged log as one disk block. If that takes longer than a second, the backup's own
  writes in flight are aborted once.

## Compression

`s2.Encode` is deprecated. On 32 kB of synthetic log records it gave 8,786 bytes in 30 µs,
`s2.EncodeSnappy` the same size in 30 µs, and MinLZ 7,908 bytes in 25 µs. Snappy needs no new dependency.

## Second review: the changes for speed after 30f4c50

This review read every product change from 30f4c50 to d250a01 for wrong results, leaks, races, missing limits,
mixed versions and hangs. It found no lost write and no false agreement.

| Fault | How it showed | Fix |
|---|---|---|
| A coordinator that regained its backups appended all its deferred cells at once, up to 1 MiB. A client's request gives up after an abort, but a deferred record is repeated until it commits, and each abort also removes the writes behind it. | `TestDeferredRecordsAbortNoWriteOnASlowLink`, with 900 kB that does not compress. Of 300 later writes, 0 failed at 2 MB/s, 15 at 1 MB/s, 24 at 500 kB/s, and all 300 at 200 kB/s. | Steps of 16 KiB, each after the previous commit. None fails from 200 kB/s up. At 100 kB/s 104 fail, and the overlap then agrees. |
| On an upgraded connection only large writes had a deadline, and no ping replaced those of HTTP/2. A client that stopped reading kept its stream, and the queued replies kept their share of the node-wide limits. | `TestUpgradedConnectionEndsWhenClientStopsReading` | Every write has a deadline, which is renewed at most once a second. |

The simulator missed the first because its values are one repeated letter, and because a randomized run
caps no link.

### Suspicions that were wrong

- **A deferred cell in an agreed version.** Every version is numbered or accepted by the coordinator, which does neither
  while it is held. The local confirmation needs the digest of a version that is already numbered, and a restart
  logs the deferred cells before the node serves.
- **A window held closed by a one-way partition.** I expected each peer that is heard but answers no probe to cost a
  flight of 250 ms, and so to starve the other flows. Such peers turn silent, their flows keep their grants, and
  later they share one flight. Beside 1 to 30 of them, a repair of 25,000 keys took 0.36 to 0.76 s
  (`TestOneWayPartitionDelaysNoOtherRepair`).
- **Freeing a file in steps.** A truncation may outlast its unlink in a crash, but the manifest has durably
  dropped the file by then, so the next start removes it unread.
- **The prefaulter's write to the live heap.** An atomic addition of 0 loses no concurrent store.

### Other checks

- Simulator seeds 77,000,000 to 77,059,999 passed before the prefaulter's and the deferral's last changes, and 12,000 seeds from 78,000,000 with the fix above.
- The race detector reported nothing in the client, server, daemon and end-to-end tests, or in 60 s of
  `sheaf verify --seed 90817` with every node built with it.
- No existing fault test changed its limits, timing, workload or seed. `TestUnreachableShortcutsCauseNoLastingTraffic` now
  counts pings of every class, and no longer counts appends with records, which an idle line has no cause to send.

### Left as it is

These were found by reading, and not measured.

- The watches of one Go client share a connection to each node. A large snapshot that waits for the node's 256 MiB of
  watch responses delays the others, and the answer to a ping.
- The Go client judges an event's age against the fastest response of its stream. If the delay rises for good by more
  than a heartbeat interval, in steps too small to count as silence, events stay unsettled for 1,000 times the excess.
- One cell is still one deferred record, so a text of 64 KiB needs a link that carries it within the commit timeout.
- A watch whose first response is delayed has no faster one to compare with. The time of the request is a sound
  bound, but it includes the connection's setup, so a slow start would leave the watch unsettled until it reconnects.

A wiped backup is paced like a returning one after a long outage, as at 30f4c50. In the simulator, redundancy returned 0.6,
4.6 and 22.2 s after outages of 25, 55 and 100 s. By reading, the cause is a trimmed log: both kinds of backup then answer
with the log's start, and telling them apart needs a new field in the acknowledgement.

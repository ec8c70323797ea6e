# K47: internal records that never committed

**Found by** a tester of agreement.

**Symptom.** A tile that joined a large strip of a tile on its own node never got the cells over a link of 20 Mbit/s or 70 ms, and its other writes failed.

**Cause.** An exchange within a node carried up to 4 MiB, which the receiver logged as one record. Aborted cells of an open wide strip were also logged again as one record.

**Fix.** Such an exchange carries 64 KiB, and aborted cells are logged again 16 KiB at a time. While 256 KiB await their commit, a wide strip commits a neighbour's cells before it shows them.

**Large requests.** One request that its link could not carry in 1 s missed the commit timeout on every retry, and each abort failed the tile's other writes.
The timeout now restarts whenever a backup acknowledges further bytes of a record above 256 KiB. The call still ends after 1.9 s with an unknown outcome, but a retry with the same `sequence` waits for that record.
On real processes, with three requests and retries for 10 s, as in the Go client:

| Request | Links | Committed before | Committed now |
|---|---|---|---|
| 3.5 MB | 20 Mbit/s | 0 | 3, after 2.1 to 4.7 s |
| 2 MB | 8 Mbit/s | 0 | 3, after 3.2 to 4.6 s |
| 1.5 MB | 4 Mbit/s | 0 | 1, after 5.4 s |

**Not fixed.** A call without retries cannot succeed if the transfer alone outlasts its deadline. The tile's later writes wait behind the record, so their calls end with an unknown outcome too; `large_request_exceeds_commit_timeout.py` in `test/knownbugs` shows both.
Sparing them needs a request that is logged in parts between other records, which was not built. A link that takes about 1 s for one append of 256 KiB still aborts the record.

**A further attempt.** In the simulator, one request of 1.5 MB was sent eight times on each of twelve uplinks: 8, 4 and 2 Mbit/s, with queues of 20 ms to 1 s.

| Variant | Commits with a queue up to 100 ms: 8, 4, 2 Mbit/s | With 300 ms or more |
|---|---|---|
| Unchanged | 16, 10 and 0 of 16 | 0 of 48 |
| A transfer ends after ten timeouts instead of six | the same | 0 |
| Windows of 32 fragments instead of 256 | 14, 7 and 0 | 0 |

With a deep queue the owner mostly loses the tile, since its answers wait behind the fragments. A fix needs congestion control for all of a node's commit transfers together, which was not built.
Refusing such a request at once was not built either. The link's rate shows only during a transfer, and a refusal would also stop the requests above, which commit with a retry.

**Cost.** A large join within one node takes a commit for each 64 KiB. In the runs above, a small write behind a large one took up to 6.1 s with its retries, instead of 1.2 s. A write whose call has failed can commit seconds later, in the order of the log.

**Tests.** `TestTileJoinsALargeStripOfItsOwnNodeOverASlowLink`, `TestAbortedCellsAreLoggedAgainInSteps`, `TestRequestCommitsWhileItsTransferProgresses` and `TestRequestIsAbortedOnceItsTransferStops`.

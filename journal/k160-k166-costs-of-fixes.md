# K160 to K166: promises that other fixes have narrowed

**Found by** a model that compared the manual with the promises of 94a9312. All are open. No fix has been tried beyond those in the linked entries.
Each test is an expected failure in `test/knownbugs`. Those of K160 to K164 run in the simulator, and first require a pass without the trigger.

## K160: an old copy stops its tiles

**Symptom.** One machine returns with a copy from before 40 restarts of the whole cluster, and all restart together. The tile waits until that directory is emptied, although one old copy is within the fault model (P8).

**Cause.** Since [K146](k146-owner-of-discarded-history.md), nothing shows that a full header descends from a branch that it has dropped.

**Wrong advice.** An independent model-run test found that two machines accept no writes even if one keeps running, and that the status advised emptying the later copy "if the cluster was restored".
After a restore of one machine, that copy is the current one. The status now begins with keeping both directories, and names the copy to replace in each case.

**Tests.** `copy_before_many_restarts`. `TestCopyFromBeforeAllListedBranchesNeedsAWipe` checks the advice.

## K161: the cluster state waits for one absent machine

**Symptom.** Four machines are added to five, but not started. One of the five dies, and another loses the disk with its replica of the cluster state. All but the dead one then start together.
Eight of nine machines run, but no controller is elected and nothing is repaired (P10).

**Cause.** Since [K11](k11-former-machines-elect.md), machines that no controller has confirmed are witnesses only once all others have answered.

**Test.** `absent_witness`.

## K162: an interrupted removal refuses new producers

**Symptom.** The controller fails while it removes a tile. With all three replicas running, the tile refuses a new producer's writes, also to its private strips (P8).

**Cause.** Since [K85](k85-retry-on-reused-tile.md), such a tile admits no higher issue time than it has reported. Only a controller can cancel the removal.

**Test.** `interrupted_removal`.

## K163: agreement waits for a controller after many restarts

**Symptom.** After about 15 restarts of all its replicas without a controller, a tile's overlap stays unsettled although both tiles run. P8 promises service without a controller.

**Cause.** Since [K105](k105-versions-beyond-margin.md), a coordinator agrees only below the owner epoch limit that a controller has recorded.

**Test.** `restarts_without_controller`.

## K164: a join after an abandonment waits for a third tile

**Symptom.** Three tiles join a strip, and the tiles with its cells leave with `--abandon-writes`. While one of the three is down, another refuses writes to the strip although it has heard from its neighbour (P8).

**Cause.** Since [K124](k124-abandonment-ends-joins.md), such a join needs a view of every member, because any of them may have the cells and a cutoff.

**Test.** `join_after_abandonment`.

## K165: HTTP/2 buffers exceed the clients' share of memory

**Symptom.** 200 connections each send 2 MiB on four write streams, and accept no response. A node with a limit of 128 MiB reaches over 200 MiB, against about 130 MiB with one request on each stream.

**Cause.** Connections and their receive buffers are outside `client_bytes`, as [K51](k51-uncounted-client-memory.md) records. That fix did not cause this. [Three attempts at a fix](k165-unread-stream-buffers.md) failed.

**Test.** `limits/unread_streams_exceed_client_share.py`, on real processes.

## K166: a large Go write outlasts `ResponseTimeout`

**Symptom.** A write of 3 MB to a silent node is still waiting after 10 s, with a `ResponseTimeout` of 2 s.

**Cause.** Since [K62](k62-slow-transfers-aborted.md), a write also gets the time for its upload at 150 kB/s, because buffers hide its progress.

**Test.** `large_write_to_silent_node`, with a mock node.

## Not a broken promise

A node that was removed over a minute ago learns the generation and revisions from the refusal of its handshake. It gets no session, so it is still rejected.

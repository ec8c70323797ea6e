# K226: One slow node stopped both of its backups, and the three did not recover

**Found by** a model-run measurement on 216 one-core machines without a fault, and then reproduced on one host with CPU shares that signals enforce.

**Symptom.** A node lost most of its core, or six district watches opened together. That node and its two backups then received up to 30 times their usual datagrams, from almost every node, and acknowledged nothing until the clients exited.

**Cause.** Every reaction to a late answer was limited for each tile, and had no backoff. Clients probed each tile through other nodes, and each of those sent `Locate` for each tile to all three replicas every 25 to 75 ms.
That made the backups late, whose clients then did the same. The simulator has neither forwarding nor clients, so no test had this loop.

**Fix.** Each reaction now has one budget for the late node.

| Work | Limit for each sender | What lifts it |
|---|---|---|
| `Locate` | 12 rounds of 48 tiles, then two rounds a second; only a new silence may use the last 8 | A tile's successor. A replica also tells the nodes that have asked. |
| A forwarding node's probes | One at a time | |
| `FindSuccessor` | Each 250 ms, then each second | A successor |
| TLS handshakes after a timeout | One each 2 s, with 4 s to finish | Any other result |
| `testExit` | 4, then two a second | |
| Repeats of broadcasts and notices | 8 sends, then four a second | A timely acknowledgement |
| Path probes | Their timeout follows a late reply beyond the pause that it causes | |
| A client's probes | One each 450 ms, then each 2 s | A probe that finds a better path |
| A client's `LocateTile` | Each waits for half of the silence, up to 1 s in Go and 2 s in TypeScript | |

**Rejected.** A backoff alone delays the news of a failover by its interval, so the replicas push that news. A budget without priorities is always empty towards a distant owner, whose healthy calls outlast 25 ms.
A reset at every answer gives no backoff, since a late node answers all the time. With two suspicions a second, an owner would never test its client port again, so sparse suspicions now start that test too.

**Cost.** A replica of 0971154d pushes nothing, so during an upgrade a forwarding node learns of a failover up to 50 ms later, or 500 ms after a long silence. A client port that fails during long suspicions is found within 3 s instead of 1.
The limits are for each sender, so the total still grows with the number of nodes that forward to the late one.

**Result.** On one busy host with 99 nodes, the slow node's datagrams went from 326 to 10,113 a second before, and from 296 to 219 after. Its backups acknowledged none of their writes in time before, and all after.

**Tests.** `TestWorkForALateOwnerDoesNotGrowWithItsTiles` has real servers and the Go client: 1,810 inputs before, and 94 after. The simulator's check of P6 counts the suspicions in every run.
`TestSuspicionsOfALateOwnerDoNotGrowWithItsTiles`, `TestGatewayLearnsOfEachSuccessorAtOnce`, `TestRepeatsToALateNodeAreBounded`, `TestDialsOfALateOwnerAreBounded`, `TestHandshakesWithALateNodeAreSpaced`,
`forward/liveness_test.go`, `client/probe_queue_test.go` and the TypeScript client's `read.ts` cover the parts.

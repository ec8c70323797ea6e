# K235: a repair dropped the only copy of retained changes

**Found by** the simulator: seeds 9900000014741 and 2387461021649 at a43ff3ac.

**Symptom.** A stream failed with `out_of_range` within the retention, although only one machine had lost its disk.

**Cause.** One replica had lost its disk, and a second was new. Neither had copied the retained log when the third crashed. The repair replaced and
released it, so it dropped its segments on its return. A voter that answers was replaced only after the copy, but a silent one was not protected.

| Option | Verdict |
|---|---|
| Do not replace a silent voter that may be the only holder | Rejected. Live data would stay on two machines for the sake of old changes. |
| A released replica keeps its segments | Rejected. Once it is released, nothing lists it, so no replica could know whom to ask or how long to wait. |
| Replace it, but delay its release | Chosen. The placement already lists the unreleased replicas, and they keep their logs. |

**Fix.** An owner that lacks segments proposes no minimum epoch while the tile has a former replica. Fetches ask those last. A former replica follows no epoch,
so the request has the sender's header, and the answer comes only from the prefix that both logs share.

**Cost.** If that machine never returns, the tile has three replicas but reports no redundancy. That ends with `declare-lost`, the machine's removal or
its start on an empty disk, and otherwise after `--change-retention`: bytes that have been missing for that long are given up.

**Tests.** `TestReplacedReplicaHandsOverTheOnlyCopyOfTheRetainedLog` and `TestReplacedReplicaThatNeverReturnsIsReleased`.

# K320: `snapshot save -` wrote a file, and the archive's examples did not build

**Found by** an independent model-run test of the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `snapshot save -` exited with status 0, and a pipe got the summary. | `-` was a path like any other. | The one function that replaces files refuses it, also for `convert` and a cursor file. | `TestReplacementRefusesTheNameOfStandardOutput` |
| In the archive and the package, the tutorial's `npm ci` and `go run ./examples/gateway` failed. | The lock file named the client's source, so it was left out, as was all Go source. | The release updates the lock file for the packed client, and holds the Go client's packages with `go.mod`. | `scripts/check-release.sh` builds both. |

**What stays open.** A read with `allowStale` can lack an acknowledged write, although P9 extends P4 to every client. The option asks for the cells of a replica that reaches no other.
That replica cannot know of a write that the other two have committed, so the only fix is to refuse every such read, which removes a released feature. `stale_read_lacks_acknowledged_write.py` is expected to fail.

A retry whose result was dropped does not learn its outcome, against P2. Which of a producer's sequences have committed takes a bit for each, and a stamp and a digest to answer the retry.
P11 bounds a tile's memory by its live data, and no message tells it that a client will not retry. No tile can keep both promises for a retry of any age; see [the limits that were chosen](../../decisions/forgetting-producers.md).

# K542: one unavailable tile delayed the trains of all others

**Found by** an independent model-run test of the connectors.

**Symptom.** With two machines of one line down, the trains of a healthy line were 20 s behind under `--interval 1s`.

**Cause.** A round waited for each of its calls, and one to that tile took the client's `RetryTimeout` of 10 s. The next round then wrote a response that had waited as long.

**Fix.** With `--interval`, a round waits for a call for half of it, and at least 1 s. A write goes on after that, counts as one of unknown outcome, and keeps further writes from its tile until it ends (`late_writes.go`).

| Rejected | Reason |
|---|---|
| A shorter `RetryTimeout` | It must outlast the backlog of a large feed. |
| Skipping a tile after its first failure | Each tile that a train enters would still cost 10 s. |
| The timeout alone | At a slow tile no write would ever be confirmed, so no earlier reading would be deleted. A tile whose late write commits is therefore awaited in full while it is slow. |

**Cost.** The first slow write of a tile is reported as failed, and written again. A round takes one timeout for each 64 unavailable tiles that it calls. A tile that fails while it is slow delays one round by 10 s.

**Tests.** `ingest_waits_for_unavailable_tile.py` and `TestRoundWaitsForASlowTileButNotForAnUnavailableOne`.

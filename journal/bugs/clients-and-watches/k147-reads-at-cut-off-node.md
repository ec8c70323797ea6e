# K147: reads stayed at a node that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** A client that had written, or that set `allowStale`, polled a node that had lost its peers. For the whole cut it got the old value,
unsettled with `OWNER_UNCONFIRMED`, although its second seed had the new one.

**Cause.** The fix of K61 counted errors and watch events. A replica's answer to such a read is a success.

**Fix, in the TypeScript client only.** A response is unconfirmed if an overlap has that reason, or if it has no overlap and a cell is unsettled.
The caller gets it as before. Leaving at once would make a client inside a cut-off district wait for each silent seed.
After 1 s the client therefore repeats the read at another seed in the background, and moves once that is confirmed.

**Cost.** While a tile's reads are unconfirmed, the TypeScript client sends one more read a second.

**Regression.** A confirmed probe first penalised the old URL for all tiles. An independent model-run test put a seed on each side of a partition, and
stale reads of one tile then stalled the writes of another for up to 1.9 s, repeatedly. A probe now moves only its own tile, for 30 s or until that seed fails.
An `unavailable` error still penalises the URL for all tiles.

**Failed attempt.** In 6bf690c8 the Go client's route counted an unconfirmed response like `unavailable`, and after 1 s took any other address that
answered `GetTopology`. An independent model-run test of that change found two regressions, so it was reverted:

- A healthy owner answers unconfirmed if `TimeoutMs` is below its round trip to the backups. Such reads made the client change its proxy each second,
  which gave its watch 20 `NODE_UNREACHABLE` events in 25 s without any fault.
- The client kept leaving a tile's only running replica for nodes that reached none. Stale reads took up to 10 s instead of 57 ms, which breaks R2.

A fix must leave a node only after another has given a confirmed answer. The Go route has no such probe.

**Still open.**

- The Go client stays at the cut-off node if it only sends such reads.
- In the TypeScript client, a `ReadTile` of private strips that returns no cell counts as confirmed, since the response does not show whether it was.
  No fix was attempted.

test/knownbugs/journal/empty_reads_stay_at_cut_off_node.py shows the first with `--with-cell` and the second with `--typescript`.

**Test.** client/typescript/test/read.ts.

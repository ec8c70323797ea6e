# An exchange's cells wait for their proof (K207)

**Problem.** A partial message, or one of a new owner before the digests match, does not prove that its cells are a prefix. The receiver joined them, and if the sender
failed within the next round trip, the gap unsettled all overlaps on the receiver's side until its return. In both failing seeds the absent tile had relayed other
tiles' writes just after a change of owner, and the writers themselves were running.

| Option | Why not |
|---|---|
| Keep the unproved cells out of the agreed version | P3(a): a tile that has shown them before the read began must include them. |
| Send strips whole up to a higher bound | It pays the strip's size on each overlap at each failover, and still ends at some size. |
| Fetch the prefix from the writer or another member | It needs a new paced path beside the overlaps, and cannot help if the writer is the absent tile. |
| A digest of each writer's entries | Floors remove entries at different times, so equal digests would prove too much. |
| Find a writer's later cells by their order in the log | A write can arrive superseded, before its sequence, and a log rewrite destroys the order. |
| **Stage the cells at the endpoint, within 64 KiB** | Chosen. `agreement/staging.go` has the invariants. |

Only the last was built. [The first design](ordered-agreement.md) had rejected it because two new owners would each stage the other's cells and never match. They do match if the digests of
the endpoint and of its search include the stage. A stage that overflows is joined as before, so safety never depends on it, and the healthy path only tests that it is empty.

**What went wrong.** Staging every partial message undid the scheduling by energy: after a storm under a budget of 8 kB/s, the default policy's energy integral was 1.58 times the
uniform one's, against 0.44 before. A message that a contended budget has selected by energy, on an overlap without readers, therefore offers no proof and is joined at once. The ratio is then 0.33.

**What remains** is K207 for such a message, for a backlog above the stage, and for contended keys, whose collector merges parts of requests. The bound exists because one record logs the stage, and the
clients' writes wait behind it.

**Without the bound,** `new_owner_cut_off` in `test/knownbugs` passes. But with a backlog of 2 MB on links of 500 kB/s, a write to the receiver's private strip then took 9.7 s, against P5's 2 s. With the bound none took over 1 s, although 27 failed
in 40 s. Logging a proved stage in parts would need the hidden cells of `tile/bulk_learning.go` for wide strips, and memory for a whole backlog on each overlap. That was not built.

**A cause that is not this one.** A rare seed ends without a controller ([K227](../bugs/identity-and-addresses/k227-founders-join-foreign-cluster.md), which has a later diagnosis). Two of six machines were cut off from the creation on, and a third lost its replica of the cluster state.
The three others are no majority, and an empty machine cannot show that it never had a disk.

**Fresh seeds.** With the first version of the stage, 10,000 passed. With the last, 2 of 20,000 failed, and neither with a gap:

| Seed | Failure | Cause |
|---|---|---|
| 9200000001280 | A repeated restore is refused | A refused claim is logged as a write (K229). |
| 9200000017313 | An overlap within one node is not agreed 40 ms after a drained machine has stopped | It fails without these changes too. Two pushes cross and wait for their commits, each side then sends a round, and one round is never applied, so its sender waits for a timeout of 30 ms. The tile dropped it behind the push, [which it now does not](bounded-unlogged-cells.md#what-failed). |

**Tests.** `TestWriterThatIsCutOffInATransferLeavesTheOtherOverlapAgreed` and `TestNewOwnerThatIsCutOffLeavesTheOtherOverlapAgreed` cut the sender off after each of its messages in turn.

# K266: before the finalization, an agreed read of a wide strip held a part of a request

**Found by** an independent model-run test of the manual's caveats. It concerns only cluster version 5, that of 6f7d712.

**Symptom.** Every node ran the new release, with no fault. An agreed read had a part of the 9,000 keys of one request.

**Cause.** Only the [sequences of requests](../../decisions/ordered-agreement.md) show a gap, and they need the finalization.

| Option | Result |
|---|---|
| Send the sequences once all nodes run the new release | They must be in the logs too, or a failover shows the part as proved. 6f7d712 cannot read those, so the cluster could not go back (P13). |
| Keep them in memory | A relay on 6f7d712 drops them, so this helps only once no node is outdated. The operator can then finalize. |
| Prove by the watermark, which 6f7d712 has | It covers only writes that are 20 s old, and timestamps do not follow the order of requests. |
| Report an overlap as unsettled once it has held a third tile's write | The first fix, and wrong (seed 17995982831492). A neighbour can get the reader's own later writes by broadcasts, miss one, and return the rest in its reply to an earlier view. |
| Report it as unsettled once its wide strip has held any write | Chosen. |

**Fix.** Until the finalization begins, reads and watches of such an overlap are unsettled with `BACKLOG`. Its rounds still run, so the cells converge as before.
A gap is enforced from the latch on, and no longer from the cluster version, so that no moment is left without one of the two rules.
`sheaf status` names the cause and the command. Its survey lists no cell and still reports whether both sides are equal, so `status --wait` serves a rolling restart.

**Cost.** During an upgrade from 6f7d712, a dispatcher holds on every overlap with a wide strip that has been written, with its border, from the restart of its tile's owner until the finalization.
An upgrade from 0971154d at cluster version 6 pays nothing. A node that still runs an earlier release answers as that release does.

**Tests.** `TestPartOfARequestIsNotAgreedBeforeTheFinalization` and `TestOwnWriteIsNotAgreedWithoutAnEarlierOneBeforeTheFinalization`. The simulator now checks P3(d) at every cluster version. Its probe of P8 accepts this answer before the finalization only,
and until the latch only from a round that has succeeded. Two scenarios that expected the former answer while the command waits now expect the gap.

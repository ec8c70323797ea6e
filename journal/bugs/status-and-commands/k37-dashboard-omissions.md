# K37: the dashboard denied what exists, and showed old agreements without their age

**Found by** independent model-run reviews in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A page opened during an outage said that the failed overlaps do not exist. The search missed private strips | The page learned names only from surveys, which list the overlaps of owned tiles | It loads the topology file. Until that has arrived, an unknown name is "Unknown" instead of "Not found" |
| A cut overlap stayed green until the next survey | Only the header had the survey's age | The summary, the legend, the tooltip and every badge show the age, rounded up |
| "agreed" stood above "5 differ" | A later survey overrode the read whose cells were displayed. Two agreed versions were compared too | The overlap stays unsettled while an unsettled read is displayed. Different versions are not compared |
| An old replica's cells were compared as the tile's | The answer to `allowStale` was taken for the owner's | An `OWNER_UNCONFIRMED` side is labelled as a replica's copy and not compared, and its missing keys are "unknown" |
| The `sheaf dev` page stayed stale while n0 was frozen | The proxy knew only of the pauses that it had injected | A call that lasts 200 ms checks the node. After 1 s without an answer, the next node replaces it |

**Rejected.** Surveying the city every second, which takes 0.85 of a core ([dashboard-evidence.md](../../decisions/dashboard-evidence.md)). A cut overlap therefore still stays green until the next survey, with its age.

**Cost.** Each page loads the topology file once for each generation, and the node decodes the whole topology for that.

**Tests.** In Chromium: the last four tests of `web/test/freshness.ts`, the last two of `web/test/interaction.ts`, and, on real nodes, those of `web/test/browser.ts`
on a private strip, two tiles without an owner and a node frozen from outside.

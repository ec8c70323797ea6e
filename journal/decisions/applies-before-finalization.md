# Some applies wait for the finalization

**Problem.** Seven known issues had one advice: finalize the upgrade before such an apply (K255, K331, K334, K341, K388 to K390). The last three were regressions,
from a check that tried to protect a reused tile's claims without the records of [version 7](cluster-version-7.md).

**Decision.** That check is deleted below version 7, and `topology.ListVersionRefusals` refuses the applies instead.

| Refused below version 7 | Bug |
|---|---|
| The removal of an exclusive field | K255 |
| With an exclusive field: the deciding tile leaves a shared strip, or that strip is removed | K255, K334 |
| A tile's name is reused beside an exclusive field, or such a field is added beside a reused name | K346 |
| A tile that remains leaves a strip that it has joined by an apply | K331 |
| A field gains `ttl_ms`, also by a restore | K341 |

The first three stay refused for 10 minutes after the finalization, with the time left, since a claim from before it has no route. That was first rejected, because the advised command then does not
unblock the apply at once. But the advice led straight to the trigger: finalize, and repeat the apply. A node that has seen the finalization counts monotonic time.
One that has started since compares its wall clock with the audit trail's entry, and waits at most 10 minutes from its start.

| Option | Why it lost |
|---|---|
| Refuse the addition of a strip or field instead of its removal | No removed strip's name is kept, so every addition would be refused. |
| Permit the removal of lost tiles | It was needed while the finalization waited for their machines (K201), and left K255 open for such an apply. |
| Refuse within `Diff` | The simulator would no longer apply what a controller of 0971154d accepts, and the nodes must still follow that. |
| Log a shared route for every strip at the finalization | Not built. It misses IDs without a timestamp, and each write of the tile would scan those routes for 10 minutes. |

**What is left.** A claim that was forwarded below version 7 never gets a route. Its retry can commit again after a controller of 0971154d has changed that route, or a restarted one whose clock has stepped ahead within those 10 minutes.
0971154d does the same. K331 and K341 remain for the applies of that release.

**Cost.** An operator cannot make these changes and still go back to 0971154d. A deciding tile that is lost during the upgrade keeps its strips' claims down for the 10 minutes too.

**Tests.** `TestUnsafeApplyIsRefusedUntilTheFinalization`, `TestRestoreAddsATTLOnlyAfterTheFinalization`.

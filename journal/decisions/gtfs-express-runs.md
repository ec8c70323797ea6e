# Which track an express run uses (K183)

**Problem.** The import folded a run onto any chain of shorter tracks that was at most 20% longer. The direct leg of a wye was lost although
its shape passed 700 m from the skipped station, and nothing was reported.

**Decision.** The best evidence decides: the run's shape, else `shape_dist_traveled`, else the length. The shape is compared with the point where the
local track reaches the station, and not with the station's location, which can be hundreds of metres from its platform. The search takes only
chains that pass that test, so a slightly longer chain along the shape beats a shorter one beside it. Each guess is a line on standard error.

**Result.** New York gains one track of 505: Jackson Heights to Queens Plaza, whose shape passes 392 m from Steinway St. Two runs without a shape are reported.
Barcelona's FGC is unchanged. `--extend` adds the missing track to a deployed topology.

**Rejected.** Keeping a run apart because its `route_type` differs from the local routes'. It broke two tests of `--extend`, in which a line of another
type is added on a deployed track, so it would have replaced one silent guess with a worse one.

**Not covered.** Two separate tracks between the same two consecutive stations are one overlap.

# K34: the energy omitted what only a follower knew

**Found by** the script of an independent model-run review.

**Symptom.** Tile b was cut off and then differed from a and from c by 100 each. The energy was 10,000 instead of 20,000, and the dashboard showed it as exact.

**Cause.** A survey summed the residuals of the coordinators only. During a cut each side knows only its own unsent changes, so the coordinator of a-b had no residual. The dashboard ignored `unknown_residual_count`.

**Fix.** The root of a survey takes the greater of an unsettled overlap's two residuals, or the follower's if the coordinator has no owner. The sum of the two would count the same changes twice once the sides have exchanged their estimates.
While any overlap is unsettled, `sheaf status` and the dashboard say "at least".

**Limits.** A residual remains an estimate: two sides that make the same change during a cut each count it. The metric `sheaf_energy` is per node, and still covers only what its coordinators know.

**Cost.** A report between nodes lists every unsettled overlap instead of the worst 20, at about 50 bytes for each side. No field was added.

**Tests.** `TestEnergyCountsTheGreaterResidualOfTheTwoSides`, `TestEnergyOfUnsettledOverlapsIsALowerBound`, and "the energy is a lower bound while an overlap is unsettled" in `web/test/freshness.ts`.

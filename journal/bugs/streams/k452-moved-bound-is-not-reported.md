# K452: a district could keep an outdated bound of expired values

**Found by** an independent model-run reading of the fix of [K310](k310-district-reports-backlog.md), which caused it. No run of the real system showed it.

**Symptom.** A bound that is too low lets a district report an overlap as agreed although its copy lacks an expiry flag.

**Cause.** A stream reports only the bounds that differ from the last at the same index. Since that fix, a report may describe an agreed view, whose list is shorter and in another order. An entry beyond its end then stayed, although its series was reported at another index.

**Fix.** The entries beyond the end of each list are dropped.

**Cost.** Those bounds are sent again.

**Test.** `TestBoundIsReportedAgainAfterItsSeriesHasMoved`.

# A wide strip's residual counted from an old value

**Found by** an independent model-run test of agreement. A tile wrote 0, 100,000 and, after a cut, 5. Its residual was 5 instead of 99,995.

**Cause.** A broadcast cell stays in the backlog until the next comparison, and `Backlog.Add` kept the baseline from before that broadcast.

**Fix.** A change to such a cell takes the broadcast value as its baseline. It costs nothing. The residual remains an estimate: it assumes that the previous broadcast arrived.

**Test.** `TestResidualCountsFromTheLastBroadcastValue`.

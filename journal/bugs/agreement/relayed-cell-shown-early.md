# A slow node showed a third tile's write before its commit

**Found by** `sheaf verify` on a starved processor, in 2 of 14 runs.

**Symptom.** An unsettled read returned a write of a distant tile, and lacked it after a failover. P7 allows that only for a neighbour's writes.

**Cause.** `mayShow` checked which neighbour had delivered a cell of an [open wide strip](../../decisions/open-wide-strips.md), but not which tile had written it.

**Fix.** An update is shown before its commit, or opens the strip, only if every live write that it adds is the neighbour's own. A purge waits for its commit too.

**Cost.** On slow links, an exchange with a third tile's write takes one more round trip. A watch of a strip that third tiles write all the time needs the higher `timeoutMs` that the limits describe.

**Test.** `TestThirdTilesWriteWaitsForItsCommitOnAnOpenStrip`.

# K633: a tile that had been slow once delayed the other trains at its next outage

**Found by** an independent model-run test of the fix of [K542](k542-unavailable-tile-delays-others.md).

**Symptom.** A line paused for 2.5 s, got no further write, and failed later. The trains of a healthy line were 10 s old for one round.

**Cause.** A tile counted as slow until its next write, and a round awaits a slow tile in full.

**Fix.** It stops counting as slow once each feed has had a round without a write to it. A failed or outdated response is no such round.

**Rejected.** A timeout could end before the late write is repeated, for example during a round with a slower tile. No write at that tile would then be confirmed.

**Cost.** At a slow tile with few writes, each is reported as failed once, and written again.

**Tests.** `ingest_waits_for_tile_after_earlier_outage.py` and `TestTileIsSlowUntilEachFeedHasHadARoundWithoutAWriteToIt`.

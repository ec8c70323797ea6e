# K140: a tile does not pass on a delete that it holds only as a floor

**Found by** an independent model-run test of the fixes of K106 and K131, on real processes. It is open.

**Symptom.** After a sequence of partitions, one tile has the floor of a purged delete but no watermark, and another still has the value.

- A tile that ends its rejoin through the first takes the value from the second, and agrees on it, although it had acknowledged the delete. The full heal corrects that.
- If the purging tiles are removed with `--abandon-writes`, and the first tile then leaves without that flag, the value returns permanently.

**Cause.** By reading: joins and departures pass on views and watermarks. A floor has the digest of an absent key, so one above the watermark is in neither.

**Attempt.** A leaving tile withheld its last bound while it held such a floor. The departure in the second case then waited for the unreachable tile, and the existing departure tests passed.
It was not adopted. It does nothing for a rejoin, and it has not been shown that an ordinary departure ends while other tiles keep purging.

**Not tried.** A tile could send these floors, and have them acknowledged, before a bound that ends a join or a departure counts.

**Tests.** `rejoin_misses_purged_delete.py` and `departure_drops_floor.py` in `test/knownbugs/journal` are expected to fail.

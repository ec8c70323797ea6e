# K141: the removal of a machine hands its tile to a backup that cannot hold it

**Found by** an independent model-run test of the fix for K126, on real processes. It is open, and older than that fix.

**Symptom.** An apply removed the owner of a tile with 386,000 keys. Its first backup had 96 MiB, enough for the log but not for the cells, and got the tile.
Both tiles of that node then refused all writes for the 90 s of the test, although the other backup had room. `move-tile` to such a node does the same. No data is lost.

**Cause.** By reading: a removal sets `SkipsReturnDelay`, as `move-tile` does. That exempts the preferred node from `lacksMemoryToOwn`, and so from the backoff of K126.

**Failed attempt.** Without that flag in a removal, the writes were still refused in 2 of 3 runs.

**Not tried.** The controller could move a tile away from an owner that has reached its memory limit.

**Test.** `test/knownbugs/limits/removal_exhausts_memory.py` is expected to fail.

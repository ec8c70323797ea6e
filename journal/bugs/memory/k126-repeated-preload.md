# K126: a return that did not fit in memory was repeated without end

**Found by** an independent model-run test of the fix for K103. It is mitigated, and still open.

**Symptom.** A node with 96 MiB returned with memory for its tile's log, but not for the cells. Its other tile then refused 90 of 107 writes.

**Cause.** The preload took the node beyond 80% of its limit, so the owner abandoned the return. The preload expired, the memory was free again, and the return began anew.

**Fix.** After such a preload, the owner waits a minute before it hands that tile to the same process, and twice as long after each further failure, up to a day. A restart of that node, a new owner epoch or `move-tile` ends the wait.
The finder's script passes. When it runs for 85 s without balancing, the second attempt makes 7 of 300 writes fail.

**Not fixed.** Each attempt still makes the node's own tiles refuse writes for about 2 s, because nothing predicts a tile's memory before it is loaded.
Without any retry, a burst of client buffers during a preload would keep a pinned tile from its node, or a drain from ending.

**Cost.** Such a burst delays the return by a minute. A drain uses the other backup, or waits too.

**Tests.** `TestReturnThatExhaustsMemoryIsNotRepeatedAtOnce`. `test/knownbugs/limits/return_exhausts_memory.py` is expected to fail.

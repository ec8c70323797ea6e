# K106: a deleted value returns after `--abandon-writes`

**Found by** a model that compared the manual with the promises, and then shown on real processes.

**Symptom.** Two tiles purged a key while a third, which had its value, was cut off. A new tile joined, and agreed that the key was absent. The first two were lost and
removed with `--abandon-writes`. The remaining tiles then agreed on the value.

**Cause.** Only the watermarks of the lost tiles recorded the delete. A [departure](k6-departure-loses-watermark.md) passes them on, and the flag skips it.

**No complete fix.** Let a tile acknowledge a delete while it is cut off, as P8 requires, and then lose all its machines. Every remaining node has the state that it would have
without the delete, in which P1 requires it to keep the value. Only never completing the removal avoids this, and `apply` does that by default.

**Not built.** A joining tile could commit its neighbour's watermark before it first agrees. That would cover the script's case, in which a remaining tile has shown the key as absent, but not the one above.

**Test.** `abandoned_purge_revives_value.py`, which is expected to fail.

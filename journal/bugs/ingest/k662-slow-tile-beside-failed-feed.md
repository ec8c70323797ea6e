# K662: an unavailable tile delays all trains while another feed fails

**Found by** an independent model-run test of [K633](k633-tile-stays-slow.md)'s fix, on real processes. 0971154d has the delay too. It is open, and no fix was tried.

**Symptom.** In K633's case with a second feed that answered 503, a train on a healthy line got 10 s old, against 1.5 s with that feed healthy.

**Cause.** `forgetSlowTiles` needs a round of every feed, so the tile stays marked as slow.

**Test.** `ingest_waits_for_tile_beside_failed_feed.py` is expected to fail.

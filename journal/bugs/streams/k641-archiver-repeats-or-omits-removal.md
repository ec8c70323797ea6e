# K641: `sheaf archive --tiles` records a tile's removal repeatedly, or not at all

**Found by** an independent model-run test of [K591's fix](k591-archiver-refuses-removed-tile.md), on real processes. That fix has caused the repetition. Open.

**Symptom.** Each restart with `--tiles t0,yard` stored another `gap_tile_removed` for one removal. With `--tiles yard`, removed while the archiver was stopped, it exited with status 1 and stored none.

**Cause.** The archive keeps the removed tile's last cursor, and does not note that its gap is recorded, so each new stream reports the gap again. A stream whose tiles have all been removed fails with `not_found`, and the archiver takes that for no gap.

**Not attempted.** The archive would need a stored mark beside the cursor. K591's fix stays, since without it the other tiles are not archived at all.

**Test.** `archiver_mishandles_removed_tile.py`, with and without `--only-tile`, is expected to fail.

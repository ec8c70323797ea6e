# K332: a border that was added again after a forced removal granted a held claim

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** The manual's "Remove a lost tile" dropped a two-tile strip with its overlap. Once the tile and the overlap were added again, the strip was empty and granted a block that another train held, without `reset-claims`.

**Cause.** Only a strip that remained recorded the abandonment. The lineage keeps nothing of a removed strip.

**Fix.** A strip that is added with `--abandon-writes`, or after a forced removal and before the next `reset-claims`, starts with its claims blocked. That covers a new name too, and needs no new encoding.
A lost tile that stays and only loses a strip now counts as a forced removal, so its replicas also keep a file if they return. The manual says that the strip's cells are dropped at every tile.

**Cost.** An unrelated strip that is added in that time needs the reset too.

**Test.** `TestStripThatReplacesAnAbandonedOneBlocksClaims`.

# K331: retained changes lost the name of a strip that their tile had left

**Found by** an independent model-run test of recorded histories.

**Symptom.** A consumer resumed after its tile had left a strip. 20 of 20 changes had no `strip`, which means removed, while they were that strip's live values.

**Cause.** The log names a strip by the ID of the tile's membership, and the decoder knew only the present memberships.

**Fix.** A tile's definition has the names of the strips that it has left. A founder's ID is the strip's. That of a tile which joined later derives from a revision
that the lineage had dropped, so a former member now keeps the ID, from cluster version 7 on.

**Rejected.** Matching the origin of the write. All strips that a tile joins in one apply share it, so a removed strip's writes could have got another strip's name.

**Cost.** A node also compiles the strips that its tiles have left. Until the finalization, [`apply` refuses](../../decisions/applies-before-finalization.md) to end a membership that needs the ID.

**What is left.** An earlier release's controller stores no ID, and the revision from which it derives is gone. The changes of that membership name no strip.

**Tests.** `TestChangesNameAStripThatTheirTileHasLeft`, `TestTileNamesAStripThatItHasJoinedAndLeft`.

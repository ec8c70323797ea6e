# K272: apply reported success for an edit that it dropped

**Found by** an independent model-run test of the commands.

**Symptom.** A file of the present generation with an edit of only `fixed`, `backups` or an unpinned tile's `node` was reported as applied.

**Cause.** An equal generation with an empty difference counts as a repeated command, and the difference omitted those properties.

**Fix.** The difference lists `fixed`, and within one generation the other two. Apply then refuses the generation, as for any other edit.

**Cost.** None.

**Test.** `TestDiffOfOneGenerationListsEveryEdit`.

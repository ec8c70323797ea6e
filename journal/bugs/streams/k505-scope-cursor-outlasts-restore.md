# K505: the cursor under the empty name outlasted a restore

**Found by** an independent model-run test of the fix of [K472](k472-empty-scope-has-no-cursor.md), which had added that cursor.

**Symptom.** A restored cluster accepted the cursor, and never replaced it. A tile that then gained the token's label, was written and lost the label during a stop left no gap.

**Cause.** The cursor had only a revision. While that exceeded the new cluster's, every tile counted as covered.

**Fix.** The cursor also has the cluster's origin. It is of another history if the origin differs, or if its revision is ahead of the cluster's or in a gap of its revisions, as after a restore
of directories. The node confirms its topology with a majority, and then answers `failed_precondition`. With `allowGaps` it sends `GAP_OTHER_HISTORY` and a cursor of the first revision.

**Cost.** 8 bytes of that cursor, whose earlier form was never released. A consumer that moves to another node in the moment before a majority has an apply may get that refusal without a restore.

**Test.** `scope_cursor_outlasts_restore.py` in `test/knownbugs`, also with `--directories` and `--late`.

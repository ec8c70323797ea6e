# K29: an empty stale read passed as agreed

**Found by** an independent model-run test of the clients.

**Symptom.** `sheaf get --allow-stale --require-agreed` exited with status 0 for an empty private strip, at a replica that lacked an acknowledged write.

**Cause.** The command looked for an unsettled cell or overlap, and this result has neither. A cut-off owner that answers a `--session` has the same gap.

**Fix.** With either flag, such a result counts as agreed only if a second read without them is empty too.

**Cost.** One more read, which takes the retry time if no owner answers.

**Test.** `TestRequireAgreedNeedsAnOwnerForAnEmptyStrip`.

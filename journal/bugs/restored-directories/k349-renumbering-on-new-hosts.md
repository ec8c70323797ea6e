# K349: a renumbering on new hosts counted as a restore

**Found by** an independent model-run test of [the marker](k286-restore-revives-tokens.md), which had caused it.

**Symptom.** A stopped cluster was copied to new hosts and renumbered as the manual said. Its named tokens were revoked, and its claims blocked.

**Cause.** Copies on every machine are a restore, and that procedure lacked the step that declares them current.

**Fix.** The procedure deletes the markers. No node can do without that step: a backup that is restored on new hosts at new addresses has the same files, flags and topology,
and must not revive a revoked token. Whether the original has run since is known only to the operator.

**Cost.** One more step than in 0971154d. Without it, the tokens must be created again and the claims reset; no write is lost.

**Test.** `TestMovedDirectoriesKeepNamedTokens`.

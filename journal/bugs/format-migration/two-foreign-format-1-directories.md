# Two foreign directories of format 1 replaced an intact log

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** Both backups of a node were upgraded on a trial's directories. Its tile lost all keys, and a cell of the trial was agreed.

**Cause.** The check of [K10](k10-foreign-format-1-directory.md) accepted the greatest replica once one other matched it.

**Fix.** The tiles wait while any replica diverges from the greatest.

**Cost.** One foreign directory now always stops its tiles' migration until the operator corrects it, also if its log is the lesser.

**Test.** `TestTwoForeignDirectoriesStopTheMigration`. `TestLearnedCellsCountOnlyBesideALogOfTheSameHistory` now expects a refusal where it accepted two replicas against one.

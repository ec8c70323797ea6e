# K8: an upgrade from format 1 with an edited file dropped cells

**Found by** an independent model-run test, on real processes.

**Symptom.** A file with a renamed strip, or with a tile on another node, became the first cluster state. Cells vanished, or the tile was served empty.

**Cause.** The migrator checked only that each tile with records still had its node.

**Fix.** A node without a state loads its frozen replicas with the file's definitions, and requires the generation of its own log. If either check
fails it takes no part in a creation, looks for an existing state for 3 s, and exits.

**Cost.** Each replica is loaded once more during the upgrade. The topology can change only afterwards.

**Test.** `TestEditedFileIsRefusedAndCreatesNoState`.

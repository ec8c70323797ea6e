# K305: a safe apply stops a tile until its backups have compiled theirs

**Found by** an independent model-run test of replicas.

**Symptom.** A change of a field stopped the one tile of a small node for 1.3 s, and failed 13 writes. Its backups held 3,000 tiles.

**Cause.** A backup ignores appends until it has installed the owner's revision. Before that, it compiled every changed tile, only to learn which strips had ended.

**Fix.** It finds those tiles from the blocks that differ and from the lineage, and compiles the others after the installation. The same run pauses for 0.3 s, and fails no write.

**Rejected.** An owner that waits for its backups' revision: nodes that back each other up would wait for each other, and a waiting node does not pass the revision on.

**Cost and limits.** A backup cannot take over a changed tile until it has compiled it. It still decodes its changed overlaps first, and compiles each tile that loses a strip or whose
previous definition is not installed yet. Such a generation can still pause a small node's tiles for that long.

**Test.** `TestOnlyTilesThatLoseAStripAreCompiledBeforeTheInstallation`.

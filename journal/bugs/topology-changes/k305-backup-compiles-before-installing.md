# K305: a safe apply stops a tile until its backups have compiled theirs

**Found by** an independent model-run test of replicas.

**Symptom.** A change of a field stopped the one tile of a small node for 1.3 s, and failed 13 writes. Its backups held 3,000 tiles.

**Cause.** A backup ignores appends until it has installed the owner's revision. Before that, it compiled every changed tile, only to learn which strips had ended.

**Fix.** It finds those tiles from the blocks that differ and from the lineage, and compiles the others after the installation. The same run pauses for 0.3 s, and fails no write.

**Rejected.** An owner that waits for its backups' revision: nodes that back each other up would wait for each other, and a waiting node does not pass the revision on.

**Tiles that lose a strip** were still compiled first, as were those whose previous definition was not installed yet. Replacing the private strips of 3,000 tiles stopped the small node's tile for 2.1 s, and failed 20 writes.
The ended strips now follow exactly from the listings and the lineage, and add to those of earlier generations, so no tile is compiled before the installation. The same run pauses for 0.7 s on a busy host, and fails no write.
A temporary assertion found them equal to the compiled result in 300 seeds and the scenarios of applies.

**Cost and limits.** A backup cannot take over a changed tile until it has compiled it. Below cluster version 6 it still compiles first.
It also still compiles the outline and decodes its changed overlaps first, which pauses a small node's tiles for that long. Storing appends before that would change what an election must know about a replica's revision.

**Still open.** Adding a strip to all 60,000 overlaps stopped the small node's tile for 1.1 to 3.1 s in three of six runs on a busy host, and failed 1 to 64 writes. The others paused for 0.3 to 0.5 s. With small backups it paused for 0.1 s.
Renaming all overlaps, which redefines no tile, paused it for 0.2 s, and a profile confirms that the time goes to `FindEndedStrips`, which decodes both versions of each changed overlap.
It took 0.76 s of CPU time, of which JSON had 0.46, so even a scanner for the names alone would only halve the pause.
A revision of the last loss of a strip, in the cluster state, would let additions skip that, but not removals. It was not built, since a missed end of a strip would let a tile accept writes to it.

**Tests.** `TestEndedStripsAreFoundWithoutCompilingATile`. `apply_waits_for_large_backups.py` is expected to fail.

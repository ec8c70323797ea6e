# The stored topology is a list of indexed blocks

**Problem.** The cluster state held the topology as three gzip streams of JSON, and everything that needed any of it decoded all of it.
At 20,000 tiles and 400,000 overlaps (a file of 79 MB), measured at 6f7d712 on a node with 40 tiles:

| Operation | Before | Now | What changed |
|---|---|---|---|
| Restart | 9.8 s, 744 MB | 0.54 CPU-s, 108 MB | the index; the node's file is read only up to its overlaps |
| Gaining a replica | 3.8 s, 827 MB | 0.04 CPU-s | the index |
| Apply, on the controller | refused above 48 MiB; else 84 s, 2.8 GB | 1.2 to 1.4 CPU-s, 250 MB | only the touched part is validated |
| Apply, on an unaffected node | the whole state | 1 to 4 kB, 0.08 to 0.12 CPU-s | deltas of blocks; the outline is updated |
| One revision in the event loop | 26 ms | 0.56 ms, the same at 2,000 tiles | paged lists |
| `put --topology` | 8.2 s | 0.05 s | only the nodes are parsed; routes on demand |

The new figures are single runs on a machine with a load average of 45 to 100. The apply and `put` rows come from `tools/measure-scale.py`, whose
node has 80 tiles, and the revision from `BenchmarkRevision`.

## The layout

Each list of the file is cut into blocks of about 64 lines, at lines whose hash is a multiple of 64. A block has its compressed text and the
32-bit keys of each line: the names of the overlap, its tiles and its strips. The state grew from about 9 MB to 19 MB, of which the keys are 7.

| Option | Result |
|---|---|
| One index from tiles to overlap numbers, beside fixed blocks of 128 (the prototype) | Restart in 0.68 s. An inserted overlap renumbers all later ones, so every apply changes the whole index and every later block. |
| A persistent global index | Lookups in microseconds, but a second structure to patch, and its deltas scatter: one block for each changed name. Not built. |
| Keys inside each block, searched linearly (chosen) | A search reads 1.6 million keys. That grows with the cluster, but gaining a replica takes a fifth of its target, and a block depends on nothing outside it. |
| Blocks in the order of names | Boundaries would need no hash. But `topology get` returns the file as it was applied, the digest of a base covers the order, and second backups follow it. |

A delta must apply to any revision from its first, and a list of 6,250 hashes would be 50 kB. Each block therefore records since when it has
been in the list, and since when after its present predecessor. An unchanged run is then one hash and a count. A checksum of all hashes
refuses a base of another history.

The lineage had an entry for every strip after the first apply, only so that a node could tell a removed strip. It is now a list of lines too,
without the empty entries, and a node compares its tile's two definitions instead. Its lines stay in the order of their addition: sorted by
hash, the 100 properties of one new tile would have touched most blocks of the change history.

## Validating a part

The validator, `Diff` and `DeriveSuccessor` are the same code as before. They run on a file with all nodes, fields and tiles, and only the
overlaps that `indexed.Comparison` selects, and ignore the other strips. Removing those strips from the overlaps, as the prototype did,
would have shifted the indexes in error messages.

`TestIncrementalApplyEqualsThatOfTheWholeFile` compares problems, differences, departures, lineage, definitions, deltas and outlines with those
of the whole file, for random edits whose names include colliding keys. In 300 seeds it found one difference: the default backups of a new
tile, which were chosen from the keys alone. Overlaps of tiles that share a key are now decoded.

A changed field redefines every tile, so they are compiled in batches of 500. A dry run of that took 80 s and 500 MB at the limit of 40,000 tiles.
A file that changes most overlaps is still validated in one piece: with all 400,000 changed it took 89 CPU-s and 2.5 GB, and a second run 280 CPU-s,
during which the log shows two aborted records. A quarter is the list of changed properties, and the rest is spread evenly.

## Sending it

| Option | Controller | Whole command |
|---|---|---|
| The whole file with gzip, scanned without parsing known blocks | 1.5 to 2.0 CPU-s | 2.6 to 4.4 s |
| A patch: the file with stored blocks replaced by their hashes | 1.2 to 1.4 CPU-s | 2.1 to 2.6 s |

Both exist, since the first is the fallback for a file in another layout, and for a patch that another apply has overtaken. The client finds
blocks by lines and parses nothing. What remains on the controller is linear in the tiles (two outlines), and 0.15 s for the digest of the
previous file, which `base_digest` defines over the whole text.

Decoding all tiles took each node 0.1 s for each generation, and the collection after its 30 MB of garbage as long again. Faster sorting gained
a seventh. Decoding only the changed tiles removed both.

## The scrub

`measure_scale.py` gave 1.8 to 10.7 ms of process CPU time for each revision, against 0.3 to 1.7 at a tenth of the size. The window included a scrub,
which allocated the checkpoint's 19 MB record every 8 s, and sometimes the collection that this caused. It now verifies large records in pieces.
The next run allocated 0.3 MB for each revision at both sizes, in place of 2.6 to 4.8, and took 2.7 and 0.4 ms, so that figure is mostly noise.

## The upgrade

A generation that is applied before the finalization is encoded as gzip streams, with an entry for every strip, and keeps that encoding until
the next apply. Converting it at the finalization would have given one revision two encodings, or cost every node a parse in its event loop.
Until then a restart costs what it did.

## Large changes

`tools/measure-scale.py --large-applies` measured these once on an overloaded host, on the controller. Its nodes have a failure timeout of 10 s.

| Change | Whole command | CPU-s | Peak |
|---|---|---|---|
| Add 2,000 tiles with 40,000 overlaps | 20 s | 7 | 373 MB |
| Recalibrate those overlaps | 15 s | 7.4 | 419 MB |
| Change a field | 34 s | 18.5 | 258 MB |

Giving sites to the same cluster took 1.4 s, 0.9 CPU-s and 239 MB in another run. About 2,900 of the 4,960 misplaced replicas moved in the next minute.
Nodes with 1,680 tiles stalled for up to 1.5 s in that run, at about the times of each `sheaf status`. Those with 80 tiles did not.

The node that creates the cluster takes 15 to 19 CPU-s and 1.0 to 1.4 GB. Every empty node still parses the whole file, in 6 CPU-s and 630 MB.

`measure_scale.py` reuses its node names at each scale, so the hosts' records refuse its second cluster. With one `XDG_STATE_HOME` for each scale it passes.

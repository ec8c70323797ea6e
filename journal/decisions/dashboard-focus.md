# The dashboard of a large cluster surveys its focus

**Problem.** At 400,000 overlaps the page loaded a 79 MB file and listed every overlap in each survey. Its node took 1.1 GB, and surveys were 102 s apart.

| Option | Result |
|---|---|
| Serve the stored blocks, and decode them in the browser | Not built. The page would still parse, copy and draw 400,000 overlaps, of which it can show a few thousand. |
| Count the agreed overlaps of each tile | Not built. One failed tile would colour every line of its neighbours. |
| **Load the links between tiles, read the focus each second, and count the rest by link (chosen)** | The links come from the blocks' keys, without decompression. |

**Measured** with `tools/measure-scale.py --dashboard`, twice on a host with three to six runnable threads for each core, and once on a quiet one.

| Figure | First run | Second run | Quiet host |
|---|---|---|---|
| Map and nodes; totals | 1.6 s; 3.0 s | 1.5 s; 4.0 s | 0.8 s; 1.7 s |
| Samples in which the view was at most 2 s old | 150 of 150 | 138 of 150 | 150 of 150 |
| Growth of the node's resident memory | 92 MB | 107 MB | 102 MB |
| Growth of its live heap, at most | | 58 MB | 33 MB |

Only the live heap on the quiet host meets the target of 50 MB. A node on one core lets garbage fill its heap to 200 MB, and each wave brings it one report for each tile.
In the second run the surveys had replaced the probes, which halves the waves, and the host was busier.

Two changes followed. A wave now carries the owners of all tiles in one packed field, and the node no longer counts the garbage of surveys as load.
In one run on a busy host, with a node that had just restarted, the resident memory grew from 101 to 140 MB, and 150 of 150 samples were at most 2 s old.
Without a restart it grew by 18 MB in one run and by 73 MB in another, on an overloaded host.

The totals of a selection would show a limited token the state of any overlap, so such a response has none.

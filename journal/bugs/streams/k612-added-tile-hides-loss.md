# K612: a stream of all tiles passed an added tile's loss without a gap

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A consumer stopped, and an apply added a tile. That lost 10 writes by an acceptance or a recreation, and got their values back from a neighbour. The resumed stream had neither them nor an error.

**Cause.** A loss ends only the tile's own cursors, and the consumer had none. A log that begins at offset 0 counted as complete.

**Fix.** A log with an accepted loss or a recreation counts as lacking its beginning. The consumer of an added or labelled tile gets `GAP_TRIMMED`, and a first call `GAP_BEFORE_START`, which is no error.

**Cost.** The log does not say where its loss was, so at first a tile that gained a label long after a loss ended that label's streams, as an independent test showed.
The owner now compares the times of both, if its process has seen the label arrive. Otherwise it still reports the gap.

**Tests.** `added_tile_hides_accepted_loss.py`, with and without `--recreate`, and `old_accepted_loss_fails_label_stream.py`.

# Damage to a log's last block lost no write

After a kill, such damage [looks like a torn write](../../decisions/storage.md), so the node runs as on an old disk. That was suspected of losing an acknowledged write in silence.

**Tried.** Nine times, all three nodes were killed right after a write, and one byte of one node's last block was changed, on each node in turn. That node started with one
other, and the third 2 s later.

**Result.** No write was lost. In seven runs the two nodes answered no read without the third. Each start logged `dropped an incomplete block from the end of the log`.

**Why it stays.** Telling the two apart needs a second synced write after every block. An old disk is within the fault model, on one machine at a time, as is a damaged one.

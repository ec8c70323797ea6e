# K611: the acceptance of a stopped tile kept its cursors and producers

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** After a restore of directories from different times, a tile stopped for its neighbour's writes. After `accept-data-loss`, a resumed stream lacked 10 of its 11 writes, without an error. The tile also admitted earlier producers.

**Cause.** That acceptance had a path of its own, within the running owner epoch. The fixes of K562 and K567 were only in the records that begin an epoch.

**Fix.** The owner resigns, and its next epoch begins with the records of every other accepted loss. The second path is deleted.

**Cost.** One election, and the costs of K562 and K567. If another node wins that election, the tile stops again, and the operator repeats the command.

**Tests.** `stopped_tile_hides_gap_in_stream.py` and `TestRetryAfterTheAcceptanceOfAStoppedTileIsRefused`.

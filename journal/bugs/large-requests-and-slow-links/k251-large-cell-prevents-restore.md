# A snapshot with a large cell could not be restored (K251)

**Found by** an independent model-run test of large volumes.

**Symptom.** 66 tiles each wrote a reading of 64 KiB to one key. `save` and `inspect` succeeded, and every restore failed with `the request size exceeds the limit of 4 MiB`, after it had closed the new cluster.

**Cause.** The restore used the size limit of a client's write, but a cell, a receipt and the lineage grow beyond that without any request doing so. The command never split one.

**Fix.** The command splits a cell between its entries, and the tile joins the pieces as it joins any two registers. Parts stay near 128 KiB, whatever the cell.
A receipt, of which a tile keeps at most 8 MiB, and the lineage cannot be split, so the requests of a restore have the 48 MiB of a topology. The file format is unchanged, so files of 0971154d are restored too.

**Tests.** `TestCellWithManyLargeReadingsIsRestoredInSmallParts` and `TestRestoreRequestsMayExceedTheLimitOfAWrite`. The simulator's restores with parts of 1 and 300 bytes now split their cells.

# K110: a restarted program got its previous process's producer ID

**Found by** an independent model-run test of the [fix for tiles removed without a report](k85-retry-on-reused-tile.md).

**Symptom.** On such a tile's successor, each process of a program with IDs of the form `@STAMP:gateway-7` got the same ID. A write that equalled the earlier process's was acknowledged with the old result, and not applied.

**Cause.** The successor refuses every clock's stamp, and the refusal advised its watermark, which changes only when a producer expires.

**Fix.** A tile with a reused name advises its owner's clock, added to the limit of its unreported predecessor if it has one. A reported stamp in the future had the same effect until that time;
while the watermark is ahead of the clock, the tile advises the highest stamp that it has admitted. A client whose own clock is behind another tile's watermark still gets that watermark, as in stored format 3.

**Cost.** A tile's range of stamps must hold a clock, and is 2^43. One name can be removed without a report 900 times before its stamps exceed 2^53.

**Tests.** `TestRefusalAdvisesANewStampToEachProcess` and `TestAdvisedStampAboveAllClocksAdvancesWithoutACommit`.

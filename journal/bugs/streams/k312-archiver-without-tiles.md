# K312: the archiver panicked on a cluster without tiles

**Found by** an independent model-run test of the connectors.

**Cause.** It polls the topology at the owner of a random tile, and drew from none.

**Fix.** Without a tile it asks any node for the file, and so follows the tiles that are added later.

**Test.** `TestArchiverBeginsOnAClusterWithoutTiles`.

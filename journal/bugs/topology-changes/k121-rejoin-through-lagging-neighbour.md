# K121: a tile that joined a strip again reported agreement without its own write

**Found by** an independent model-run test of topology changes.

**Symptom.** A tile left a strip, and joined it again at a neighbour that was cut off from its last write. It returned the superseded value as agreed, also to a read with that write's session.

**Cause.** A join ended with the cells of any one neighbour, but a departure leaves the tile's writes only with its former neighbours.

**Fix and cost.** Those of [K109](k109-rejoined-strip.md): the tile collects the cells of every member, and refuses reads and writes of the strip while one is out of reach.

**Test.** `TestRejoiningTileWaitsForWritesThatItsNeighbourLacks`.

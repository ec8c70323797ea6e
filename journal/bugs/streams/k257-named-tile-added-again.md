# K257: a stream dropped a named tile for good

**Found by** an independent model-run test of the connectors.

**Symptom.** `sheaf archive --tiles` stored none of 20 requests of a tile that was removed and added again, and replayed their cells as agreed.

**Cause.** After `GAP_TILE_REMOVED`, the node and both clients forgot the name. The archiver's watches did follow the new tile.

**Fix.** A running call covers any tile that has one of its names. The clients keep the name and its last cursor, so the next call does too, and they pass the repeated removal on only once.

**Cost.** If the tile is added between two calls, the consumer also gets `GAP_OTHER_HISTORY`. If it was removed before its first cursor, the next call fails with `not_found`.

**Tests.** `TestStreamFollowsANamedTileThatIsAddedAgain`, and `client/typescript/test/changes.ts`.

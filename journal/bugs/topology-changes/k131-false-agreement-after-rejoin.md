# K131: two false agreements around a tile that joined a strip again

**Found by** two independent model-run tests of the fix of K109, on real processes.

**Symptom.** The neighbour of a rejoining tile reported their overlap as agreed without that tile's acknowledged write. And a tile whose delete had been purged
took the old value from a stale neighbour after its rejoin, and agreed on it.

**Cause.** Only the rejoining tile knew that it lacked cells although the digests matched. And it collected the members' views, but a purged delete is only in a watermark.

**Fix.** A rejoining tile marks its exchanges as suspended, so they have no version on which to agree. A member's view counts only once the receiver has adopted
the sender's watermark, so the highest one travels along the tree with the views.

**Cost.** One more commit and exchange at each tile of the path whose watermark is lower. The neighbour reports the overlap as unsettled with `NEIGHBOUR_RECOVERING`.

**Tests.** `TestNeighbourOfRejoiningTileDoesNotAgree` and `TestRejoinedTileRejectsValueThatItHasDeleted`.

# K245: both temporary voters left the placement together

**Found by** the simulator, in seed 7800000020671 at e8fdf1d9.

**Symptom.** After a site had returned, a tile had no owner for good, although every node ran.

**Cause.** Both permanent replicas of the other two sites were not ready, so the returned replica became a voter beside the two temporary ones. The controller saw ready voters
in three sites, and removed both temporary replicas. It had also just replaced the returned one. No voter was placed, and only a placed node can own a tile.

**Fix.** A temporary replica that is a ready voter leaves only if two ready voters stay placed. They cannot both stay, since a permanent replica replaces only a voter that is not placed.

**Test.** `TestTemporaryVotersLeaveOneAtATime`.

# K259: a district kept values of a former merge rule

**Found by** an independent model-run test of the fields.

**Symptom.** After an apply had changed `merge` or `tolerance`, a district reported occupancy 0 as agreed, where `ReadOverlap` had 1 at the same version.

**Cause.** A watch resumes without a snapshot if the digest of the cells and their definition is unchanged. That of an overlap includes the field version, which rises with any change of a field.
That of a wide or private strip did not, although `value`, `conflicts` and `withinTolerance` are computed from the field.

**Fix.** Both include the field version. A coverage report has it too, so an overlap is not agreed while the copy of its wide strip is of another.
The strips' maps, members and identities were already in the digest, and plain watches use that of the overlap.

**Rejected.** Adding the version to the report's definition. During an upgrade, each overlap whose source runs the other release would have been unsettled. A report without the version is not compared.

**Cost.** One snapshot of each such strip after a change of a field, and when a watch moves between the releases.

**Tests.** `TestOpenWatchesEqualNewOnesAfterEachChangeOfAField`, `TestCopyOfAnotherFieldVersionIncludesNothing`.

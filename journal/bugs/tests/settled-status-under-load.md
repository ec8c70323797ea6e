# An upgrade test waited for a settled cluster while it wrote

**Found by** CI on a busy host: `sheaf status --wait` timed out in `TestFinalizationThatTheReleaseOfVersion6HasBegunIsCompleted`, with "every overlap is agreed, but writes continue".

**Cause.** A cluster is settled if two consecutive surveys find the same versions. The test's load ran on, so the wait ended only if both surveys fitted between two writes.
Every node runs 0971154d at that step. With 12 busy loops on the test's four cores, the timeout repeated at the first attempt.

**Fix.** The test waits for `--can-stop`, and for a survey with restored redundancy and every overlap agreed. The load, the timeouts and the final check of the settled cluster are unchanged.

**Cost.** None in the product.

**Test.** The same test, with the same busy loops.

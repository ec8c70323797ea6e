# A file without a base is an edit of generation 1 (K15)

**Problem.** `apply` guessed the base of a file that named none, from hashes of the sentences that would revert each generation. Four versions of
that guess each let an outdated file through ([the history](../bugs/topology-changes/k15-outdated-file.md)). That entry also shows why no guess can work: a single operator's
edit and a second operator's outdated file can be the same bytes.

**Decision.** Take the information from the operator. A missing base means generation 1, so the one three-way rule decides every file.
`apply --base FILE` names the base of a file in version control. The command sets `base_generation` and `base_digest` from it, so a base that was never
applied is refused, and the flag also works against the previous release. The hashes, their history and the controller's memory of refusals are deleted.

**Cost.** A file without a base can still add things and change each property once. It needs a base to change a property again, or to remove what a
generation added: about a quarter of the random edits in the earlier measurement, against 3%. If the cluster's record of changes does not begin at
generation 1, every edit needs a base.

A controller of the previous release finds no hashes for a generation that this release applied, and so checks a file without a base less than it did.
That lasts until the upgrade is complete. Writing the hashes only for that case would have kept all of the deleted code.

**Rejected.** Counting a missing base as the cluster's first generation, if that is above 1. A cluster that was created from an exported file has no
record of the generations before it, and files of those still exist.

**Tests.** `TestOldBaseIsRefusedExactlyOnAThreeWayConflict` now includes files without a base. `TestBaseFlagNamesTheVersionThatAFileWasEditedFrom` runs the command.

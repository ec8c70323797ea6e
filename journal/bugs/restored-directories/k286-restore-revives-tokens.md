# K286: a restore of directories revived revoked tokens

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** A write token and an admin token were revoked after a backup. Once the directories were put back, both worked again.

**Cause.** The tokens are part of the cluster state, and no node could tell a restore from a power cut.

**Fix.** The file `copy-marker` holds its own birth time, and is replaced at each start and [while the node runs](k348-running-copy-in-place.md). A copy has that content in another inode.
Without birth times it compares the inode's number and generation. The host's record gives the same verdict for an image that lacks a recorded restart or topology.

- A node on a copy draws a new disk ID, so one copy is repaired like a wipe. It refuses named tokens with `unavailable` until a controller has confirmed it, also after a restart.
- If no replica of the cluster state answers from an original, the election is a restore. Its epoch begins with a revision that revokes every named token, so no crash separates the two.
- An accepted loss or a recreation of the cluster state does the same, since the remaining copy may lack a revocation too.

| Option | Why not |
|---|---|
| Require `accept-data-loss` after every restore | Changes a released procedure, although only a mix of copies and originals needs a decision |
| Keep revocations in the hosts' records | New hosts have none |
| Compare the change time | `chown`, as by a container runtime, would make every start a restore |
| Compare inode numbers on FUSE | They may change at each mount |

**No fix.** An image or a backup without a marker, on hosts whose records do not show it, has the same bytes as the directories after a power cut, which must keep their tokens.

**Cost.** Two fsyncs at each start. A restore revokes the valid tokens too, and its tiles wait for a controller. Directories that are moved between file systems count as copies unless the marker is deleted.
A copy beside a restarted replica needs the controller, as a wipe does.

**Tests.** `TestRestoreOfDirectoriesRevivesNoRevokedToken`, `TestMovedDirectoriesKeepNamedTokens`, `TestCopyMarkerTellsACopyFromItsOriginal` and those in the simulator's `copied_directory_test.go`.
The rollbacks of 4 in 13 randomized seeds are now copies.

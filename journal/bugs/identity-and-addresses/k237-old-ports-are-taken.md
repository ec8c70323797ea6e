# K237: a renumbered cluster waited while its old ports were taken

**Found by** a model-run test of renumbering.

**Symptom.** A stopped cluster at version 5 got new ports on its hosts, and other programs held all the old peer ports. No tile was served.

**Cause.** Each host's record named the directory, so each node kept its stored address, and listened at the file's only as a fallback. Before the finalization a node that is not at its address
[starts no handshake](../../decisions/copies-and-names.md), and only asks its peers to dial it. No node could dial.

**Fix.** If its file moves both the node and a peer, the node may start a handshake at the peer's new address. A node that its file relocates does the same. It still starts none at a stored address, where a running original of 6f7d712 would give it the name.

**Rejected.** Relocating a node whose stored port is taken. With a staged file, a port that is busy for a moment would then take it out of its cluster until its next start.

**Cost.** None.

**Test.** `renumbering_waits_for_old_ports.py`.

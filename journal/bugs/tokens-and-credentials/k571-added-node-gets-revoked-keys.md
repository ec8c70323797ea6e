# A node that was added again got a stolen machine's keys (K571)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The operator removed a stolen machine, rotated everything, and added its replacement under the same node name. `credentials create` gave it the stolen `tls.key` and `peer.key`, certified by the new authority. Any caller gets that certificate from the node, so the thief could impersonate it to clients.

**Cause.** `rotate switch` replaces the keys of the topology's nodes only. `nodes/NAME` of the removed one stayed, and `create` certified any key that it found.

**Fix.**

- `rotate finish` deletes the keys and certificates that the old authority has issued to nodes outside the topology. They are useless from that step on.
- `create` refuses a node whose TLS certificate is of another authority, and names the directory to delete. That covers the time between `switch` and `finish`, an interrupted `switch`, and directories that an earlier release has rotated.

**Rejected.** `create` could replace such keys itself, but it is documented never to replace a key, and it cannot tell a rotation from a directory with a wrong authority.

**Cost.** An operator who replaces the authority outright must also delete `nodes/`. Keys that an earlier release has already certified again are not recognized; a further rotation replaces them.

**Test.** `TestNodeThatIsAddedAgainAfterRotationGetsNewKeys`.

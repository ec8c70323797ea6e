# K507: a rotation with an outdated topology file dropped a node's host

**Found by** an independent model-run test of the fix of [K471](k471-rotation-omits-added-node.md).

**Symptom.** A machine was replaced at a new host, and a rotation with the earlier file succeeded. Clients that verify the host, such as curl, then failed at that node.

**Cause.** A new certificate lists only the file's host, and the check compared only the names.

**Fix.** Each step also refuses a file in which a node's client host differs from the cluster's. With every node stopped and `--skip-check`, nothing can be compared.

**Cost.** A file whose new hosts have not been applied is refused too.

**Test.** `rotation_drops_host_of_moved_node.py` in `test/knownbugs`.

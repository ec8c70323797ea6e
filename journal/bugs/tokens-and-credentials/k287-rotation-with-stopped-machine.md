# A rotation split the cluster, and broke Node.js clients (K287)

**Found by** an independent model-run test of access control.

**Symptom.** With one machine down, the advised `rotate --skip-check` exited with 0, and the running nodes kept the old secrets. Even with all machines, the manual's loop broke running Node.js clients and left a machine's `admin.token` outdated.

**Cause.** The flag skipped the running nodes too, which then missed two steps and refused the files as replaced outright. Node.js reads `NODE_EXTRA_CA_CERTS` only at its start, so it never saw the new authority. `export` without `--token` dropped the token.

**Fix.**

- `--skip-check` skips only nodes whose client port holds no connection open. A paused node, or one that refuses the token, is waited for. A node that is cut off from the operator cannot be told from a stopped one: it keeps its old secrets until it restarts.
- The old authority certifies the key of the new one, and nodes send that certificate after their own. A client outlasts four rotations, each of which adds about 500 bytes to a handshake.
- `export` keeps the role of the one token that its output directory holds.

**What did not work.** An ordinary cross certificate is invalid, because released authorities have a path length of 0. A self-issued one is exempt from that (RFC 5280), so the new authority takes the subject of the old one. Go lacks that exemption, but its client follows `ca.crt`.

**Tests.** `TestRotationSkipsOnlyStoppedNodes` and `TestNodeClientAndExportedTokenOutlastTwoRotations`, which run the manual's loop.

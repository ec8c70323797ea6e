# K501: `snapshot convert` refuses a true stop after a node's disk was replaced

**Found by** an independent model-run test of the fix of [K250](k250-convert-accepts-two-stops.md), which had caused it.

**Symptom.** A node had restarted 16 times, and then got an empty directory. One peer had heard all 16 processes and not the new one. The command refused the directories of one stop with "has run since that was copied".

**Cause.** A peer's list was full at 16 processes, and `HasLaterProcess` takes a full list that shares none with the node's directory for a later run. An earlier directory whose processes the peer has dropped looks the same.

**Narrowed.** A list holds 256 processes, so the refusal needs that many restarts. `--rolling-copy` overrides it. The rule stays, since without it the command would accept an earlier directory, and the snapshot would lack writes.
Lists without a limit would be exact, but would grow with each start of a crashing node.

**Cost.** The file `process-history` can reach 8.7 kB for each peer, instead of 0.5 kB.

**Tests.** `convert_refuses_stop_after_replacement.py`, which is expected to fail with `--full-list`. That option writes the earlier processes into the peer's file, since so many restarts take minutes.

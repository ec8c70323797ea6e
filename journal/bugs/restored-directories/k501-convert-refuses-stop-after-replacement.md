# K501: `snapshot convert` refuses a true stop after a node's disk was replaced

**Found by** an independent model-run test of the fix of [K250](k250-convert-accepts-two-stops.md), which had caused it.

**Symptom.** A node had restarted 16 times, and then got an empty directory. One peer had heard all 16 processes and not the new one. The command refused the directories of one stop with "has run since that was copied".

**Cause.** A peer's list was full at 16 processes, and `HasLaterProcess` takes a full list that shares none with the node's directory for a later run. An earlier directory whose processes the peer has dropped looks the same.

**Narrowed.** A list holds 256 processes, so the refusal needs that many restarts. `--rolling-copy` overrides it. The rule stays, since without it the command would accept an earlier directory, and the snapshot would lack writes.
Lists without a limit would be exact, but would grow with each start of a crashing node.

A full list also no longer counts as later if another directory lists its last process before one of the node's own. All that the peer has heard then precedes that directory's run, so the list is no evidence against it.
The node's fellow replicas normally hear both, which settles a replaced disk. What is left needs every such witness to have missed or dropped the peer's last process, which takes 255 further restarts.

**No complete fix.** Nonces have no order, so with bounded lists and no witness, a newer directory and one whose processes the peer has dropped look the same. A filter of the dropped nonces would only move the bound.

**Cost.** The file `process-history` can reach 8.7 kB for each peer, instead of 0.5 kB.

**Tests.** `convert_refuses_stop_after_replacement.py`, which passes with `--full-list` and is expected to fail if `--later-restarts` is added. These options write the processes into the files, since so many restarts take minutes.
`TestFullProcessListIsEarlierOnlyIfAWitnessHasItsLastProcessBeforeTheDirectory` covers the witness.

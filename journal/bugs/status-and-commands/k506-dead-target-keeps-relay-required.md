# K506: a dead node kept the relay of its calls required

**Found by** an independent model-run test of the fix of [K446](k446-stop-advice-ignores-relayed-calls.md), which had caused it.

**Symptom.** The called node died during a TCP-only cut. After the heal and the repair of its replicas, `--can-restart` still refused the former relay.

**Cause.** Only an answered probe ends the use of a relay, and a dead node answers none.

**Fix.** A survey ignores the relay to a node that has no replica and has sent no datagram for 5 s. Silence alone would approve the stop during a restart of that node.

**Cost.** While calls are relayed, a survey reads every placement. A dead node that still has replicas keeps its relay required until the repair.

**Test.** `dead_target_keeps_relay_required.py` in `test/knownbugs`.

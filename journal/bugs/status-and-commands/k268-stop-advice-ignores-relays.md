# K268: the only relay between two sites may stop

**Found by** an independent model-run test of replicas and sites, on real processes.

**Symptom.** With the link between two sites cut, `--can-stop`, `--can-restart` and `drain` approved the third. Its stop halted 12 of 12 tiles.

**Cause.** Both judges took any answer of a voter as proof of a path, also one that had come through the machine in question.

**Fix.** `quorum.VoterView` is the one rule for surveys and drains. A voter behind a stopped relay counts as stopped. Owners report their relayed
paths at the end of a report, where the previous release ignores them.

**Cost.** While a link is cut, a machine that relays is refused until it is drained ([K355](k355-drain-waits-for-a-relay.md)).

**Tests.** `TestOnlyRelayIsRequired` and `TestCanServeWithoutCountsGroupsAndRelays`.

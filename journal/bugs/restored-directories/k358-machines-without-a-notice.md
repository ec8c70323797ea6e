# K358: `--replace` notified only 32 machines

**Found by** an independent model-run test of the fix of [K252](k252-earlier-cluster-serves.md).

**Symptom.** A cluster of 42 machines was restored elsewhere with `--replace`. The three machines of one tile returned, and acknowledged writes without end.

**Cause.** The cluster state listed 32 machines, which were to tell the others. But one tile's replicas restart and serve without any of them.

**Fix.** The state lists every machine. Each of its replicas notifies 128 of them every 200 ms, in turn.
These notices no longer share the limit of 200 a second for answers, which would have dropped the same addresses in every round. The encoding is unchanged.

**Cost.** Each delta of a replacing cluster's state has about 20 bytes for each old machine. Each replica sends up to 640 small datagrams a second.
An earlier release's controller refuses the last step with more than 32 addresses, so the new cluster must run the command's release.

**Large clusters.** Above 256 machines, a round took longer than the 400 ms for which a starting node listened, and the node could serve for the difference. It now listens for a round among the machines of its
own topology, and a margin. That delays a start by 0.6 s at 252 machines, 2 s at 1,000 and 7.4 s at 4,096. Faster rounds would instead cost each replica up to 20,000 datagrams a second, without end.
A lookup of an old host name that times out still pauses the rounds for up to 2 s, and a node whose topology precedes a large growth listens too briefly. Both fall under K252, a machine that gets no notice.

**Tests.** `TestReplacedClusterListsEveryNode`, `TestNoticesReachEveryAddressInTurn`, `TestStartingNodeListensForAWholeRoundOfNotices`, `replaced_machine_serves_before_its_notice.py` and `TestUnrequestedNoticeIsSentBeyondTheLimitOfAnswers`.

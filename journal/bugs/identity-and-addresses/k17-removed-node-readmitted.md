# K17: a recovering node admitted a node that was removed long before

**Found by** an independent model-run test, on real processes.

**Symptom.** A wiped node gave a session and the cluster state to a node that had been removed over a minute earlier.

**Cause.** The minute in which a removed node is still a peer began when each process saw the removal, and an empty node saw it in its first state.
A peer with a session could send any message, including one that was admitted only because it claimed a later generation.

**Fix.** The first state ends the sessions of all peers that it lacks. A peer outside the topology can only offer a state or ask for one. It is
answered only by a node that saw its removal in the last minute while holding a confirmed state.

**Not fixed.** A removed node that forges a later state is believed, because states carry no signature. Nodes that lie are outside the fault model.

**Cost.** A node that is removed while all others restart may not be told, like one that was down.

**Limit.** A node that was removed over a minute ago learns the generation and revisions from the refusal of its handshake. It gets no session, so it is still rejected.

**Test.** `TestRecoveringNodeSendsNoStateToALongRemovedNode`, `TestUnlistedPeerThatClaimsALaterGenerationGetsNoAnswer` and
`TestFirstStateEndsThePeersThatOnlyTheFileListed`.

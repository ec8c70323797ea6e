# K399: one end of a path kept its relay, and tested it all the time

**Found by** the randomized simulator, in one of 4,000 fresh seeds. The scenario of the test also fails at 5b7b50f2.

**Symptom.** Three seconds after a flapping link had healed, an idle cluster of three nodes sent 243 datagrams a second, nearly all of them path probes.

**Cause.** Each end has its own hold time. One had returned to the direct path, so the other received nothing through its relay, and direct datagrams do not count as answers while a relay is in use.
Every third send started a check, the relay passed it, and each repeated check started a comparison. That lasted until the longer hold time ended.

**Fix.** A node whose peer has sent only directly for 200 ms needs only the least hold time of answered probes; see `relay.path.getRequiredHoldTime`.
Telling the peer to adopt the direct path was rejected, because an adoption ends the calls that are open on the relay.

**Cost.** The shorter of the two hold times applies, so a link that has flapped is tried sooner if one end has restarted.

**Test.** `TestBothEndsOfAPathLeaveTheirRelayTogether`: 1,470 probes and relayed datagrams in 2 s without the fix, and 44 with it.

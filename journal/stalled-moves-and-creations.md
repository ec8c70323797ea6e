# A move that never ended, and a replica that was never dropped

Randomized runs found both.

**A move during an interrupted removal.** The removal had left two machines that were not retiring, and a tile with two
replicas. A move to another node of one of those machines needs a third replica first. The controller counted the retiring
machines too, so it accepted the move and waited indefinitely. It now counts them only while the tile has a replica on
a retiring node, because the replacement of that replica may be the goal. Otherwise it refuses the move, as in a cluster of two machines.

**An election that outlasted its attempt.** The controller placed a new tile anew after the candidate had won the first
election, and before it had written the header. The header got the members of the abandoned attempt and the revision of
the new one. A node of the first placement therefore kept its replica: it did not look abandoned, and no floor released
it. A new attempt now ends an election in any phase. Restarting every election changed the failing run before the fault,
so its passing proved nothing; the fix leaves the phases alone that already began a new round.

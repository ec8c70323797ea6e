// Package agreement runs the exchange by which the two tiles of an overlap converge and prove that
// they agree. Gossip and agreement use the same message, so a push of new cells is also the first
// half of a round, and its acknowledgement is the second.
//
// Every message describes a durable snapshot of its sender: a digest, the cells that the receiver
// may lack, and the ID of the receiver's last message that the snapshot includes (the echo).
//
// A round. A tile sends snapshot S after a read began. The neighbour joins its cells durably and
// answers with its own snapshot M. The tile joins those cells durably and checks that
// digest(S ⊔ cells) = digest(M). Both then hold M, and M includes all that either held when the read
// began. No clock and no lease takes part. Comparing current states instead would never succeed on
// an overlap that is written more often than once per round trip.
//
// Versions. The coordinator numbers its snapshots (incarnation, count) in steps of two. The follower
// gives the first changed snapshot that it takes after receiving version n the number n+1. The
// coordinator accepts n+1 only if it has issued no later number, and every later number includes it.
// Agreed versions therefore form a chain, and a read takes one round trip on either side. The
// alternative, versions that are always states of the coordinator, costs a read at the coordinator
// two round trips whenever the follower is written (journal/agreement.md).
//
// One exchange at a time. A side has at most one unanswered message. If two cross, the follower
// answers and the coordinator waits for that answer, which merges the two exchanges.
//
// Restarts. A message counts only between the incarnations for which it was composed, and a higher
// incarnation of the neighbour discards every snapshot, also during an fsync.
package agreement

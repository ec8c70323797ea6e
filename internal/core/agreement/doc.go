// Package agreement runs the exchange by which the two tiles of an overlap converge and prove that
// they agree. Gossip and agreement use the same message, so a push of new cells is also the first
// half of a round, and its acknowledgement is the second.
//
// Every message describes a view, its sender's cells at one moment: a digest, the cells that the receiver
// may lack, and the ID of the receiver's last message that the view includes (the echo).
//
// A round. A tile sends view S after a read began. The neighbour joins its cells and answers with its
// own view M. The tile joins those cells and checks that digest(S ⊔ cells) = digest(M). Both then hold
// M, and M includes all that either held when the read began. Comparing current states instead would never
// succeed on an overlap that is written more often than once per round trip.
//
// Ownership. Either side may be a deposed owner, which lacks its successor's writes. A read therefore
// counts only if each side has confirmed its ownership since the read began. That uses no clock. A watch
// relies on each side's lease instead. For a read at A, with A' and B' a backup of each tile:
//
//	A -> B    Exchange(ID 7, ConfirmID 7)        A -> A'  Probe
//	B -> B'   Probe                              A' -> A  ProbeReply
//	B' -> B   ProbeReply
//	B -> A    Exchange(Echo 7, ConfirmedID 7)    the read is agreed
//
// On a busy overlap between two sites the neighbour is asked beside the round; see separate_confirmation.go.
//
// Versions. The coordinator numbers its views (owner epoch, count) in steps of two. The participant
// gives the first changed view that it takes after receiving version n the number n+1. The
// coordinator accepts n+1 only if it has issued no later number, and every later number includes it.
// Agreed versions therefore form a chain, and a read takes one round trip on either side. The
// alternative, versions that are always states of the coordinator, costs a read at the coordinator
// two round trips whenever the participant is written (journal/decisions/agreement.md).
//
// One exchange at a time. A side has at most one unanswered message. If two cross, the participant
// answers and the coordinator waits for that answer, which merges the two exchanges. A push on a quiet overlap
// is the exception: it blocks nothing, and its acknowledgement waits for another datagram (state.go). Nor does a
// round whose reply waits for a confirmation block a push.
//
// Changes of owner. A message counts only between the two owner epochs that it names, and a later owner epoch of the
// neighbour discards every view. A side sends nothing until it has been confirmed after learning of the
// other's owner epoch, and no cells until it has heard from it. Two pairs of owners therefore never cross, with
// an old A talking to a new B while a new A talks to an old B. The pairs form a sequence, and each holds all
// that an earlier one could agree: each cell of an exchange is in its sender's or its receiver's log.
package agreement

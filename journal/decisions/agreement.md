# One exchange for gossip and agreement

## Problem

The starting design had three message flows on an overlap: gossip pushes with their
acknowledgements, rounds that the follower starts, and probes that the coordinator starts. Counting
the one-way legs from a commit to an `AGREED` event at the other tile showed where they add up. These
are counts from the protocols, not measurements; only the last column was built.

| Write at, watcher at | Separate flows | One exchange |
|---|---|---|
| coordinator, follower | push, request, reply: 3 legs, 4 messages with the push's acknowledgement | 3 legs, 3 messages |
| follower, coordinator, quiet overlap | push, probe, answer: 3 legs, 4 messages | 3 legs, 3 messages |
| follower, coordinator, busy overlap | push, probe, answer (differs), request, reply, report: 6 legs | 1 leg after the previous reply |

The busiest overlap is never equal on both sides for a round trip, so the third row is the one that
sets the p99 of 8% of all writes.

## Options

1. **Separate flows, as designed.** Besides the legs, it has a race. The follower's gossip can reach
   the coordinator between a round's request and its reply. The coordinator's state then has cells
   that are not in the follower's snapshot and not in the coordinator's backlog, and the digest check
   fails. On the busiest overlap that would be the usual case.
2. **A reliable ordered channel for each peer.** It makes the backlog logic trivial, but the last
   message of each flow needs an acknowledgement of its own: 4 packets for a write and 3 for a
   heartbeat, instead of 3 and 2. Heartbeats of 40,000 watched overlaps outnumber the writes.
3. **One symmetric message (chosen).** Every message is a snapshot with an echo. A push is the first
   half of a round, and its acknowledgement is the second.

## What made option 3 work

- **The follower numbers a state too.** With versions that must be states of the coordinator, a read
  at the coordinator needs a second round trip whenever the follower had news. The follower's reply
  is already a state that both hold; it only lacked a number. The coordinator steps by two, the
  follower takes the odd number in between once, and the coordinator accepts it only if it has issued
  nothing later.
- **One exchange at a time.** With two exchanges interleaved, the coordinator has always issued a
  later version by the time a reply arrives, and its reads starve. It therefore holds back its answer
  to a crossing message.
- **Acknowledgement by echo.** A cell leaves the backlog only when a message that carried it is
  echoed, so "what the snapshot may lack" is exact, and a failed digest check means lost state.
- **A watch's next read begins with its next message**, whatever that message was sent for.

## Rejected along the way

- Reporting a pushed version without a round. The watcher cannot know that the push is recent without
  a clock shared with the sender.
- Mixing the agreed views of several overlaps in one `ReadTile`. It flags more cells as settled, but it
  can show half of an atomic request. A page now comes from one state. Using one overlap's agreed
  view for it was still wrong on wide strips: the independent check found half a request at its own tile, because
  the neighbour had got that half by broadcast. Only strips of two tiles use the agreed view now.
- Fragment acknowledgements sent from the packet handler. A test that shuffles each batch of datagrams
  showed 5.27 MB sent for a 3.15 MB message at 5% loss, because the fragment that asks for the
  acknowledgement overtook the others. Acknowledging at the end of the batch brought it under 3.93 MB.

## Cost

A side records a version for `atVersion` when it offers it to a neighbour with readers, since it is
not told whether the read succeeded. A version can therefore be served as historical although the
neighbour's read timed out. Telling it would add a message to every round.

## A watch that voided its own rounds

On 500 machines, the worst region had a p99 acknowledgement of 110 ms and a p99 write-to-agreed of 733 ms.
One cause is in the watch. An unsettled event starts a new read, so it voids the round in flight. The
timeout counted from the change, although the round first waits for the previous exchange. With a round
trip above half the timeout, the watch could report a timeout just before each reply.

The timeout now counts from the round's own first message. In the simulator, with round trips of 40 to
90 ms and writes on both sides, a follower's watch went from 3 unsettled events and a longest gap of 226 ms
to none and 160 ms. That is much less than the gap on the real machines, so it is not the whole cause;
events that expire while their process waits for the CPU are the other suspect.

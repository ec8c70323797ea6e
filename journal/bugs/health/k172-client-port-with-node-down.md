# K172: a blocked client port gets no verdict while a machine is down

**Found by** an independent model-run test of the health checks.

**Symptom.** One of three machines is down, and a firewall then drops the packets to an owner's client port. The owner stays healthy and keeps its tiles, which clients cannot reach.
With all three machines up, the tiles leave.

**Cause.** A partner blames a client port only if it can connect to another. `testClientPort` in `internal/core/health/answer.go` takes the third machine's as that control, even if it is down.

**Failed attempts.**

- Skipping peers for which `Peer.IsSilent` holds left the simulation failing. Only timeouts of the partner's own requests make a peer silent.
- Dialing the partner's own port after a failed control passed the simulation, but removes the control: a node reaches its own port even if it can connect to no other machine.
  Such a partner would blame a healthy owner. That follows from the code and was not run.

**Fix.** After a failed attempt the partner pings up to three other machines over the peer link, and takes the first that answers as its control. Only if none does, it dials its own port, as in a cluster of two machines.
With two live machines, a partner that can connect to nothing therefore still blames the owner. That costs a handover and no answer.

**Test.** `TestBlockedClientPortIsFoundInTimeAfterAnotherFault`.

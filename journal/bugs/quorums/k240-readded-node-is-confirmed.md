# K240: a deposed owner was confirmed after its node was removed and added again

**Found by** the simulator, in seed 7500000017688. 6f7d712 has the same code.

**Symptom.** An owner was paused and deposed. Its node was removed from the topology, and added again. When it resumed, it answered a plain read from its old log (P9).

**Cause.** A probe's reply confirms all tiles of a pair of nodes, as long as its change count equals that of the last acknowledgement. The backup kept that count in its
contact for the owner's node. The removal deleted the contact, and the new one began at 0 again.

**Fix.** A new contact's count begins above those of all deleted ones. That is one number for each process, and changes no message.

**Test.** `TestDeposedOwnerThatWasAddedAgainIsNotConfirmed`.

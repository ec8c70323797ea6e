# K622: a second drain waited without a reason while a site was down

**Found by** an independent model-run test of [K246's fix](k246-moved-voter-is-excluded-first.md).

**Symptom.** A site was down, and one machine was drained. The drain of another did not end, and only counted the tiles that lacked replicas.

**Cause.** A tile with four voters needs three of them, so one of two drained replicas must move. `replaceDrained` skips a move that K246's fix defers, and never moves a temporary replica. It noted neither.

**Fix.** The drain and the status name the deferred move, and advise waiting for the third site or an undrain. The wait stays, since the move would leave the tile with three voters for a moment.

**Test.** `TestSecondDrainNamesItsWaitWhileASiteIsDown`, for a permanent and a temporary replica.

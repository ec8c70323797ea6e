# K316: a pinned tile leaves its node when a failed machine returns

**Found by** an independent model-run test of replicas and sites, on real processes.

**Symptom.** Six tiles were pinned after a repair, and all left their healthy node when the failed machine returned.

**Cause.** The return to the placement from before the repair yielded to a move, but not to a pin.

**Fix.** A pin outside that placement ends the return. A pinned node inside it stays first, while the other replicas return.

**Test.** `TestPinAfterARepairIsNotUndone`.

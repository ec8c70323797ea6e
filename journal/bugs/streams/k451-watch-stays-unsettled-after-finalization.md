# K451: an idle watch stayed unsettled after the finalization

**Found by** an independent model-run test of the fix of [K266](../agreement/k266-unfinalized-read-holds-part.md), which caused it.

**Symptom.** With heartbeats of 60 s, the watch was still unsettled 10 s after reads had agreed. Before that, its events had `previousAgreedAgeMs` after unsettled ones.

**Cause.** The watch sends an agreed outcome as unsettled, but its subscription records the agreement, and so finds no change later.

**Fix.** A watch that has done so asks for a report once the order is enforced. An event has `previousAgreedAgeMs` only after an agreed one, which also covers a value that is overdue.

**Cost.** One more event for each overlap of such a watch.

**Test.** `watch_stays_unsettled_after_finalization.py`, for the first symptom.

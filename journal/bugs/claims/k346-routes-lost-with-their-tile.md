# K346: a claim committed twice at a tile that was added again

**Found by** an independent model-run test of the fix of K255, on real processes.

**Symptom.** A tile and a strip were removed and added again, with another deciding tile. The retry of a released claim committed again.

**Cause.** The routes had ended with the tile's log, and the new log admitted every route. Likewise, a producer that the tile had forgotten passed once its field was exclusive.

**Fix.** On a strip or field that may have a reused name, a producer that has neither routes nor receipts expires if it may be older than that loss. For 10 minutes a tile with a reused
name therefore refuses such claims of IDs without a timestamp, and of those stamped up to 10 minutes after its definition, which is the lead that a client's clock may have. The clients renew their IDs.

**Rejected.** The tile's own watermark. It lies above every clock, and the deciding tile accepts no such stamp. The check compares clock times, and advises a stamp in the ID's own range.

**Cost.** In those 10 minutes each new ID is refused once, as it is for the tile's ordinary writes. The bound was at first the definition itself, which accepted correct clocks at once and missed every fast one.

**Not covered.** An ID that is stamped more than 10 minutes ahead. A correct clock can get one: a takeover adds its margin to the stamp that this fix advises.

| Option | Result |
|---|---|
| The deciding tile refuses an ID that is over 10 minutes ahead of its replicas' clocks | Built. With those replicas an hour behind, a correct client could claim nothing, against P8. The stamps that this fix advises lie at that limit too. |
| The added tile accepts only stamps close to its advice | Not built. A takeover advises higher ones, and a clock can still be ahead by just that much. |
| The removed tile reports its highest stamp | A forced removal has no report. |
| The added tile requires its own range of stamps, and the deciding tile translates them | Not built. It needs no client's clock, but changes the names of receipts and both tiles' advice, also across the finalization. Worked out on paper: the translation removes the protection that the deciding tile's own floor gives after a recreation, so a retry that is refused today could commit. It would first need [ranges that no recreation repeats](k429-added-tile-admits-forwarded-stamp.md). |
| `apply` refuses a tile's name for 10 minutes after its removal | Not built. The controller cannot learn whether a lost tile had such a claim, so every cluster with an exclusive field would wait. |

**Tests.** `TestClaimDoesNotCommitAgainAtATileThatWasAddedAgain`, `TestForgottenProducerDoesNotCommitAgainAsAClaim`.

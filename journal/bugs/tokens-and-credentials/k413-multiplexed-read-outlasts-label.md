# K413: a multiplexed read returned values from after its tile had left the token's scope

**Found by** an independent model-run test of the clients. 0971154d has it too.

**Symptom.** A label token's read waited for an unreachable neighbour while an apply removed the label. It returned values that were written 6 s after new reads had been refused.

**Cause.** The fix of K285 repeats the check of the scope before a unary response. The multiplexer has its own reads, and checked only their start.

**Fix.** It checks the tile again when the read ends. A revoked token already ends the connection, and a watch registers its tiles.

**Cost.** One test for nil in each read, and one lookup for a limited token.

**Test.** `multiplexed_read_outlasts_label.py`.

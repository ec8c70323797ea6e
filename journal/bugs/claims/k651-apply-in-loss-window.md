# K651: an apply in the loss window stops a long strip's writes

**Found by** an independent model-run test of K610's fix, on real processes. That fix has caused it, and it is open.

**Symptom.** After `accept-data-loss`, an apply extended a strip. The tile refused its writes for 6 to 8 s at 400 tiles and 2% packet loss, for 23 s at 1,000, and for 0.7 to 3.3 s without loss.

**Cause.** No record says that the tile has heard all members, so each reload in the window collects their views again, hop by hop.

**Why it is open.** Such a record would end it, and was not built. The fix stays, since K610 lost an acknowledged write.

**Test.** `apply_in_loss_window_stops_long_strip.py` is expected to fail.

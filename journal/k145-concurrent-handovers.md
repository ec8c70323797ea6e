# K145: two handovers at once delay their overlap's agreement

**Found by** the randomized simulator, with seed 9900075066, the one failure in 100,000.

**Symptom.** Both tiles of an overlap change their owners while a node shuts down. The overlap has not agreed 40 ms later, which is the simulator's bound. No answer is wrong.

**Not fixed.** The second tile's new owner starts after 32 ms. The cause of that delay is not diagnosed.

**Test.** `concurrent_handovers` in `test/knownbugs` is expected to fail.

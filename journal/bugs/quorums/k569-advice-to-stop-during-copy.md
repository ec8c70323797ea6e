# K569: the status advised a stop that halted a tile

**Found by** an independent model-run test of K246's fix, on real processes. That fix had caused it; no release has it.

**Symptom.** While a site was down, the status said of a machine's removal "wait for that, or stop the node". After the stop its tile refused writes, since the temporary replica was still copying.

**Cause.** The advice followed one tile's placement. Whether a stop is safe depends on the readiness of all of the machine's tiles.

**Fix.** The status and the manual no longer advise the stop. `--can-stop` refuses it while a site is down.

**Test.** `TestMachineIsRemovedWhileAnotherSiteIsDownOnceItStops` requires the message without that advice.

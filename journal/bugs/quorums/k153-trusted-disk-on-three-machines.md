# K153: `--trust-local-disk` did not recover three machines from two lost disks

**Found by** an independent model-run test of the operator's tools, on real processes.

**Symptom.** Two of three machines started empty. The intact one was restarted with the flag, as the manual says, but no controller was elected.

**Cause.** The election needed two witnesses, and left out the machines of both wiped voters, so that one remained.

**Fix.** If several voters are wiped, a candidate with the flag and a log needs at most the answers of all remaining machines.

**Cost.** None while the disk is current. The flag on an old disk, which the promises exclude, can now elect beside two empty ones.

**Test.** `TestTrustedDiskIsTheOnlyWitnessOfThreeMachines`.

# K118: two procedures for new addresses failed as written

**Found by** an independent model-run test of the operator's tools.

**Symptom.** When one of two machines was replaced, applying its new addresses failed with `no controller answers`.
Renumbering a stopped cluster failed with `address already in use` if two nodes of one host exchanged their ports. Neither failure changed the cluster.

**Cause.** The manual applied the addresses before it started the new machine, but a controller needs both of two machines.
A restarted node listens on the address of its cluster state while its host still has that address, so no other node can open it.

**Fix.** With two machines, the manual starts the new one first. It passes a port to another node in two generations, as the error advises. The programs are unchanged.

**Tests.** `TestOneOfTwoMachinesIsReplacedAtNewAddresses` and `TestStoppedClusterExchangesPortsInTwoGenerations` follow the corrected steps.

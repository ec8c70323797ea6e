# `sheaf machine` added up its nodes' delays at a start (K570)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With 12 nodes on each of three machines, the first write after a crash of all came after 6.3 to 6.5 s, against 1.0 s with 0971154d, on a busy host.

**Cause.** A node with a stored state listens for a notice of its cluster's replacement (K252) for 0.4 s, or 2 s among 1,000 nodes, before it opens its client port. `Group.Start` therefore starts the next node once one has loaded. `machine.startNodes` called it for one node at a time, so that one failure would not cancel the others, and so waited for each client port.

**Fix.** It starts the next node once the previous one has loaded or failed. One node still loads at a time, so the peak of memory is as before.

**Test.** `TestMachineStartsNextNodeOnceOneHasLoaded`, in which no node listens before the last has loaded.

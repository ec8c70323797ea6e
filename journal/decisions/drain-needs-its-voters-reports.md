# A drain counts only replicas that have reported since it began

**Problem.** A browser test killed one machine, drained another, and saw "Drained" (K197). In the simulator, `drain c` returned just after b had
crashed, although the tile then needed c. An owner calls a backup ready until the failure timeout, and the controller trusted b's report of up to 24 s ago.

**Decision.** Every running node already reports when the set of drained machines changes. A replica now counts only after that report, which needs no new message.

A machine that fails after the drain has ended is a second case. A survey finds a refused connection at once, and the controller only after the failure timeout.
The node that combines the survey therefore lists a drain as pending if a tile of that machine lacks two reachable replicas elsewhere.

**Rejected.** Hiding "Drained" in the dashboard beside any unreachable node would leave `sheaf status` wrong, and would never show a drain as complete beside a dead spare.

**Wrong guess.** The first scenario had three machines and passed without the fix, as did all six pairs of them. It fails once the cluster has machines that hold no replica of the tile.

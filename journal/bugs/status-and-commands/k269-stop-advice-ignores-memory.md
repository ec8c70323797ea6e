# K269: a machine whose tiles fit nowhere may restart

**Found by** an independent model-run test of replicas and sites, on real processes.

**Symptom.** With three machines at 88% of their capacity, `--can-restart` approved one. After its SIGTERM all 12 tiles refused overwrites.

**Cause.** The check knew only nodes that were at their limit already. The controller's simulation of failures showed the shortfall, but only as an activity.

**Fix.** The controller's node adds that simulation to its survey, for every machine and site. It now also counts the growth of the survivors' logs
until their rewrites. A controller that lacks a node's first report approves nothing.

**Cost.** Three machines whose data has never been overwritten are refused from about three quarters of their capacity, by calculation.

**Test.** `TestMachineWhoseTilesFitNowhereIsRequired`.

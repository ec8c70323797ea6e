# KT10: the simulator excused two known bugs, and rescued restores

**Found by** an independent model-run review of the tests.

**Symptom.** The probe of P8 accepted an unsettled overlap that waited as in K58 or K122, although the manual says that no check excuses a known issue.
The simulated operator also ended a drain when a restore hung, and replaced foreign directories during one.

**Cause.** Each clause was added after a seed had failed.

**Fix.** Both excuses are deleted, and a seed that meets either bug fails. None of about 60,000 met K122, and 10 met K58.
The message of such a failure names K58, and `TestSeeds` fails on it like on any other. It first logged those up to a bounded rate, which was an excuse too.
That hid the fixed seed 380, in which the owners of two neighbours fail with one machine, and one of the tiles gets no other. It still runs, as an expected failure by its number.
The price is that a change of the code can draw the fixed seeds anew, and that a quarter of such draws meet K58.
The restore no longer ends a drain: the product refuses a restore during an apply, and the operator follows that refusal's advice.

**Kept.** A tile that has joined a strip, and can get its cells only through a tile that P8 exempts, need not be agreed: no reachable tile has those cells.
Replacing a directory of another cluster is the manual's procedure, since the product must not erase it. [KT5](kt5-operator-removes-dead-machines.md) has the removal of dead machines.

**Cost.** None in the product.

**Test.** `TestSeeds`.

# A recreated tile gets back a value that it had deleted

**Found by** an independent model-run test, as a lead.

**Symptom.** A tile deleted a key while its neighbour was cut off, and lost all three disks. After `--recreate-lost-logs`, both agreed on the earlier value.

**Cause.** The delete was a write that only the lost logs held, as in [K106](k106-abandoned-delete.md).

**No fix.** The remaining disks are those of an execution without the delete, in which P1 requires the value. The only safe refusal is of every recreation that keeps a shared strip, which is the flag's purpose.
An operator who prefers an empty strip can remove it and add it again. The same holds for `accept-data-loss`.

**Test.** `test/knownbugs/journal/recreated_log_revives_value.py` fails as expected.

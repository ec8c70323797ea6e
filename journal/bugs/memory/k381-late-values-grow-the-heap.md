# K381: late values took memory for each past write

**Found by** an independent model-run test of the fix of [K264](../agreement/k264-age-starts-again.md), on real processes.

**Symptom.** With a clock 600 ms off, 1.1 million writes of 1,000 keys took 21 MiB more at the receiver, against P11.

**Cause.** Each late value added an element to its strip's heap of unproved values, and obsolete ones left only from the top. One silent key with a long TTL kept all later ones.

**Fix.** A value has one element, knows its index, and leaves the heap when it is replaced. The obsolete elements are gone. After a million writes, the receiver uses 14 KiB less than the writer.

**Test.** `TestLateRefreshesKeepOneUnprovedEntryBehindASilentValue`.

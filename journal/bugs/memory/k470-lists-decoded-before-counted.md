# K470: most requests' lists were decoded before they were counted

**Found by** a model-run test of an earlier tester's lead, on real processes.

**Symptom.** Three requests of 4 MB with empty elements took a node with a limit of 128 MiB to 243 MiB as JSON writes, 157 as `ForwardWrites` and 120 as `GetTopology`.

**Cause.** [K51](k51-uncounted-client-memory.md) counted only the top-level lists of four types of request.

**Fix.** Every request above 256 KiB is counted by its descriptor, with nested lists and maps. The same runs take 54, 44 and 53 MiB.
A part of a restore is exempt, since a snapshot decides its number of records. A JSON write is counted only if the transcoder has declined it.

**Cost.** One more pass over such a request.

**Tests.** `TestListsOfEveryRequestAreCountedBeforeTheyAreDecoded` and `request_lists_exceed_memory_limit.py`.

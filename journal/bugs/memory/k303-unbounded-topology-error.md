# K303: an invalid topology gives an error of any size

**Found by** an independent model-run test of the API's limits.

**Symptom.** A dry run of a 40 MiB file with one mistake in each of four million entries took 53 s and 1,724 MiB, and its error had 274 MB.

**Cause.** To describe a failed scan, the controller read the whole file into memory and kept a problem for each entry. The validator's list had no limit either.

**Fix.** Both lists end after 1,000 problems. The check of the shape reads a stream, stops there, and finds the line numbers in a second pass. The same run is refused within 5 s.
A first limit of 100 cut short the errors of one renamed field in a city, which `TestIncrementalApplyEqualsThatOfTheWholeFile` compares in full.

A second independent test showed that this bounded neither the bytes of an error nor the fields: one tile name of 500,000 control characters gave an error of hundreds of MB, and four million empty fields took 1,795 MiB.
A problem's location and message now have at most 2 KiB each, and a topology at most 65,536 fields. The scan counts nodes, fields and tiles while it reads them. Those runs take 55 and 39 MiB.

**Cost.** A file with more than 1,000 errors takes several runs to correct. The limit of fields is new.

**Nested lists.** An entry's lists have no limit, and were decoded whole: five million empty strips took 460 MiB under a limit of 128. A fixed limit that excludes no valid file would not bound the memory,
and valid files did the same. These dry runs had a limit of 64 MiB, at which an idle node has about 35:

| Added | Peak before, MiB |
|---|---|
| A million empty strips, in one overlap or in 20,000 | 133, 126 |
| 200,000 valid strips in one overlap | 232 |
| 500,000 private strips | 385 |
| A million labels | 278 |
| One label of 20 MB | 151 |
| 2,500 tiles and 50,000 overlaps with maps | 146 |

The controller now estimates the memory from the text before it decodes: 5 bytes for each byte, 200 for each element and 500 for each strip (`topology/memory_budget.go`). It counts the entry that is being read,
all but the overlaps, and the overlaps that the step touches. Beyond the node's free memory, or a quarter of its limit if that is more, the apply fails with `failed_precondition`. The five million strips are refused at 42 MiB.

**Copies of the request.** An uncompressed one of 35 MiB took up to 192 MiB. A request may now have a twelfth of the memory limit, and the Go client compresses the file after that refusal. That run takes 54 MiB.
Compressing every large file would break an apply to a cluster of 6f7d712.

**Cost.** A valid step that used to pass by exceeding the limit is refused, and must be split. The estimate is no bound: just below it a node reached 1.25 times a limit of 128 MiB, with 3 bytes for each byte.
What a step removes, and the tiles that a changed field recompiles, are not counted, since such a step cannot be split or may be what frees the memory.

**Tests.** `problem_limit_test.go` and `memory_budget_test.go` in `internal/model/topology`, and `test/knownbugs/limits/many_*_exceed_memory_limit.py`.

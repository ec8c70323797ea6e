# K303: an invalid topology gives an error of any size

**Found by** an independent model-run test of the API's limits.

**Symptom.** A dry run of a 40 MiB file with one mistake in each of four million entries took 53 s and 1,724 MiB, and its error had 274 MB.

**Cause.** To describe a failed scan, the controller read the whole file into memory and kept a problem for each entry. The validator's list had no limit either.

**Fix.** Both lists end after 1,000 problems. The check of the shape reads a stream, stops there, and finds the line numbers in a second pass. The same run is refused within 5 s.
A first limit of 100 cut short the errors of one renamed field in a city, which `TestIncrementalApplyEqualsThatOfTheWholeFile` compares in full.

A second independent test showed that this bounded neither the bytes of an error nor the fields: one tile name of 500,000 control characters gave an error of hundreds of MB, and four million empty fields took 1,795 MiB.
A problem's location and message now have at most 2 KiB each, and a topology at most 65,536 fields. The scan counts nodes, fields and tiles while it reads them. Those runs take 55 and 39 MiB.

**Cost.** A file with more than 1,000 errors takes several runs to correct. The limit of fields is new.

**Open.** The lists within an entry, such as its strips, have no limit, and are decoded whole. A limit that excludes no valid file would not bound the memory, so the validator would have to read a stream.
A node also holds copies of a request before it reads the file: an uncompressed one of 35 MiB took up to 192 MiB. `test/knownbugs/limits/many_*_exceed_memory_limit.py` show both.

**Tests.** `internal/model/topology/problem_limit_test.go`.

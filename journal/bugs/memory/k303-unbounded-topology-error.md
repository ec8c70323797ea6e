# K303: an invalid topology gives an error of any size

**Found by** an independent model-run test of the API's limits.

**Symptom.** A dry run of a 40 MiB file with one mistake in each of four million entries took 53 s and 1,724 MiB, and its error had 274 MB.

**Cause.** To describe a failed scan, the controller read the whole file into memory and kept a problem for each entry. The validator's list had no limit either.

**Fix.** Both lists end after 1,000 problems. The check of the shape reads a stream, stops there, and finds the line numbers in a second pass. The same run is refused within 5 s.
A first limit of 100 cut short the errors of one renamed field in a city, which `TestIncrementalApplyEqualsThatOfTheWholeFile` compares in full.

**Cost.** A file with more than 1,000 errors takes several runs to correct.

**Tests.** `internal/model/topology/problem_limit_test.go`.

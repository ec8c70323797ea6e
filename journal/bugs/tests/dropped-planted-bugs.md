# KT4: three planted bugs had left the catalog

**Found by** an independent model-run review of the tests.

**Symptom.** Nothing showed that the tests of the lease rules can fail, although those rules prevent a false agreement.

**Cause.** Commit de20b07 replaced `lease-never-ends`, `skip-lease-wait` and `ignore-voters-lease` with other entries.

**Fix.** They are back, unchanged. Each fails the scenario that it names.

**Cost.** None in the product.

**Test.** `go run ./tools/mutate -checks scenarios`, which CI runs.

# A machine got the certificate of another host (K292)

**Found by** an independent model-run test of the manual.

**Symptom.** After "Replace a machine" with a new address, `export` and `status --wait` succeeded, and Node.js, curl and Prometheus refused the machine. A restore drill by the manual gave production's nodes the drill's hosts.

**Cause.** The Go client verifies a node's name and not its host, and nothing else compared the two. `create` replaced a certificate's host, and the drill used production's directory.

**Fix.** `export` refuses a certificate that lacks the host, and `sheaf status` reports one. `create` adds a host and keeps the earlier ones, until a rotation. The manual's restore has its own directory.

**Tests.** `TestExportNeedsACertificateOfTheHostAndCreateKeepsEarlierHosts` and `TestStatusReportsACertificateOfAnotherHost`.

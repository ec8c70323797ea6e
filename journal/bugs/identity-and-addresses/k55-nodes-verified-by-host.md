# K55: nodes verified each other by host

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** A change of a node's host was refused, and calls forwarded to a replaced machine failed its certificate check.

**Cause.** The dialer put the dialed host in place of the server name.

**Fix.** It verifies the name of the called node, which every certificate has. Connections are pooled by node and address.

**Cost.** None is known.

**Test.** `TestNodesVerifyEachOtherByNameAndNotByHost`.

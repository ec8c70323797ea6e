# K75: a drain lapsed when the machine's node was replaced

**Found by** an independent model-run test of the control plane.

**Symptom.** A generation that replaced a drained machine's only node ended the drain, and the machine owned tiles again.

**Cause.** `examineChange` kept a drain only for machines on which a present node remained.

**Fix.** A generation leaves the drains alone. The controller ends one only when the installed topology lacks its machine.

**Cost.** None.

**Tests.** `TestDrainOutlastsTheReplacementOfTheMachinesOnlyNode`.

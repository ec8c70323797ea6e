# K642: a full audit trail refuses a change of route

**Found by** an independent model-run test of [K621's fix](k621-interrupted-finalization-has-no-time.md), on real processes. That fix has caused it. Open.

**Symptom.** A cluster that began at version 7 ran 1,005 commands. It then refused to remove an exclusive field because of "the finalization of the upgrade".

**Cause.** `FindFinalizationTime` takes the oldest entry of a full trail for a finalization, which the trail may have dropped.

**Not attempted.** The cluster state would have to keep that time outside the trail. K621's fix stays, since a refusal for at most 10 minutes is better than a claim that commits twice.

**Test.** `full_audit_trail_refuses_route_change.py` is expected to fail.

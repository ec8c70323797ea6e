# K561: removing a field's TTL dropped expiries from the change stream

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** An apply removed `ttl_ms` while values expired. 3 to 13 cells stayed flagged, and the stream had neither their expiry nor a gap.

**Cause.** A notice is logged 20 ms after its flag. The apply reloaded the tile in between, and the load looked for missing notices only in fields with a TTL.

**Fix.** The store reports each change that leaves an expired value, whatever its field's TTL.

**Failed on the way.** The same condition keeps such values out of a reloaded strip's `ExpiryDigest`, by which a district's watch compares two copies. Counting them made the digests differ from those of 0971154d,
and an independent test saw 48 to 67% of a district's events unsettled during an upgrade. That part was undone. No test has shown an effect of the omission.

**Cost.** One test of a flag for each entry of a changed cell.

**Tests.** `ttl_removal_drops_expiry_notices.py` and `TestExpiredValueOfAFieldWithoutTTLIsReportedAndNotDigested`.

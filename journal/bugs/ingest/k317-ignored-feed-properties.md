# K317: `current_stop_sequence`, `Accept-Encoding` and `trip_route_type`

**Found by** independent model-run tests of the feeds and of input files.

**Symptom.** Vehicles with only a stop sequence were not placed. `--header 'Accept-Encoding: gzip'` broke the fetch. A replacement bus on a rail route became track.

**Cause.** Neither property was read. Go's transport decodes gzip only if it has added that header itself.

**Fix.** `--schedule` resolves the sequence of a scheduled trip. The transport negotiates the encoding, unless the header is `identity`.
The import leaves out and counts a rail route's trips of another type, unless `--route-types` lists it, and `ingest --schedule` skips their vehicles.

**Cost.** `--schedule` now holds the stop times in memory, and refuses an invalid stops.txt, routes.txt or stop_times.txt.

**Test.** `TestIngestResolvesTheStopSequence`, `TestFetchDecodesGzipDespiteAcceptEncoding` and `TestReplacementBusIsNoTrack`.

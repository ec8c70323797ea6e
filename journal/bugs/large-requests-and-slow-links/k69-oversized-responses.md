# K69: responses exceeded 4 MiB

**Found by** an independent model-run test of limits.

**Symptom.** A `ReadTile` of 5,000 keys had 5 MB, a page with long names 4.9 MB, and a snapshot in JSON 10 MB.

**Cause.** Keys were not paged. Pages were cut by the size of the stored cells, and events by their size in protobuf.

**Fix.** The server measures the encoded response, in JSON if the client uses that; a forwarding node says so in a header. It sends a page that is too large in parts, whose token holds the number of keys or cells already sent. The token also has a digest of those cells, since a purge would shift the rest. It counts only the cells of the last strip: a second test showed a count from the page's start failing after any new key in an earlier strip.

**Cost.** Large JSON responses are converted twice. A read of keys that exceeds 4 MiB now has several pages, and is no longer one state.

**Tests.** `TestReadOfKeysIsPaged`, `TestJSONResponsesStayBelowTheLimit`, `TestPartOfAPageIsRefusedIfEarlierCellsHaveMoved`, `TestPartOfAPageAllowsNewKeysInEarlierStrips`.

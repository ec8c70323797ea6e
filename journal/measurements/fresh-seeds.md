# What 268,000 fresh seeds found

The seeds ran in batches on successive commits from a43ff3ac to e8fdf1d9, so a later batch had the earlier fixes. Of the last 122,000, five failed, three of them for causes that are still open.
The last four rows came from other runs.

| Seed | Failure | Cause | Result |
|---|---|---|---|
| 7500000017688 | A deposed owner answers a read | [K240](../bugs/quorums/k240-readded-node-is-confirmed.md) | Fixed |
| 7300000001035, 7300000013184 | A write is pending after 2 s | [An unbounded confirmation](../bugs/large-requests-and-slow-links/refusal-outlasts-deadline.md) | Fixed |
| 7800000020671 | A tile has no owner for good | [K245](../bugs/quorums/k245-temporary-voters-leave-together.md) | Fixed |
| 7900000005502 | A backup of an idle tile never catches up | A trim left less than one paced append, while the pacing counted the trimmed bytes too | Fixed |
| 7500000019944 | A name stays reserved | [Its tile had never served](../bugs/topology-changes/k144-repair-reserves-removed-name.md) | Fixed |
| 7500000001252 | Redundancy misses its minute | K231, with a tenth of the budget | The share is half |
| 7100000018950 | A move misses its 30 s | K236 | Narrowed by the pacing by bytes |
| 7300000006442, 7200000024591, 7200000026186 | A restore does not end | The simulated operator left a foreign directory mounted | Simulator fixed |
| 7400000000714 | An expiry is missing | The checker credited it to a removed strip's write | Checker fixed |
| 7500000018738, 7700000027119 | An overlap waits for a third tile | K239 | Open |
| 7400000016018, 7800000010190 | The same | [K207](../bugs/tests/kt12-untraced-seeds.md) | Open |
| 7700000006771 | An overlap misses 2 s on a flapping link | K241: no relay was chosen | [Fixed](../bugs/overload/k241-flapping-link.md) |
| 8000000005687 | A tile waits after a second failure | K246: the change that removed a moved voter needed the failed one | Open |
| 2387461021649 | A stream is out of range | [K235](../bugs/clients-and-watches/k235-repair-drops-retained-log.md) | Fixed |
| 1349530001859 | A node exceeds its memory limit | One message was admitted whatever its size | Fixed |
| 5274798890262 | An overlap waits for a third tile | K239 | Open |

Two later seeds fail only at the commits that ran them:

| Seed | Commit | Failure | Cause |
|---|---|---|---|
| 17995810251046 | a86d1bac | A value is fresh and agreed 2.6 s after its TTL | Its broadcast was withheld for 3.6 s for a missing prefix, and then counted as new. Since 090cf735, every value that joins long after its timestamp is unproved ([K264](../bugs/agreement/k264-age-starts-again.md)) |
| 17995797770687 | 527505bd | An overlap waits for a third tile | Both sides hold writes of two tiles without an owner, and lack their prefixes. That is the gap of K207; the messages that opened it were not traced |

K211 appeared in none. Three variants that aimed wipes and old copies at the first round trips of two machines did not show it either, in 16,000 runs.
Nor did the two-machine runs among 60,000 further seeds at df51215c, the commit that listed it. Its seed was not kept. [A directed simulation](../bugs/restored-directories/k211-copy-with-an-unsynced-epoch.md) shows it.

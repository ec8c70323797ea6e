# A wiped owner released the only copies of its format 1 log

**Found by** an independent model-run test of [the previous fix](former-owner-down-during-upgrade.md), on real processes.

**Symptom.** A node lost its disk during an upgrade, and a generation gave it other backups. Once it had started empty, its former backups deleted its log, although its tile had no epoch.

**Cause.** The node asked only its present backups and the replicas of the tiles that preferred it. It found no log, knew of no tile that needed one, and released every copy.

**Fix.** A request for a release makes its sender a witness. It is granted only after a recovery that has compared that sender's replica.

**Cost.** A copy of format 1 that returns later is fetched once before its release.

**Test.** `TestFormerOwnerSeedsATileThatPrefersAnotherNode`, case "wiped former owner with other backups".

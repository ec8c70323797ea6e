# The deadline for redundancy equalled a documented cooldown

**Found by** the random simulation, seed 17995984230939 at a575e8df.

**Symptom.** A disk stalled repeatedly until 14.5 s. Its node was healthy again at 74.2 s, the cluster state showed that at 74.6 s, and the check of redundancy gave up at 74.7 s.

**Cause.** The check was wrong. The manual says that a recurring fault keeps a node unhealthy for a minute after its end, and that an unhealthy replica prevents `redundancy restored`. The check allowed that same minute.

**Fix.** The deadline stays 60 s. Only if a node is unhealthy in its last 2 s, redundancy is due 2 s after that, and by 62 s at the latest.

**Test.** That seed passes at its commit with the new check.

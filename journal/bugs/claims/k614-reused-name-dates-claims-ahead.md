# K614: a lease through a tile with a reused name stays fresh beyond its TTL

**Found by** a developer who followed up [K610](k610-lost-claim-replaces-later-one.md), on real processes with correct clocks. It is open.

**Symptom.** A claim with a TTL of 5 s was dated 599 s ahead. After an outage of 7 s, it read as agreed and unflagged until an age of 13.1 s.

**Cause.** For 10 minutes the tile cannot tell a claim from a retry of one that its predecessor has forwarded. It refuses the issue times that a client's clock can have given by then, and so advises one 10 minutes ahead.
The deciding tile raises the claim's timestamp to that, because its successor has only timestamps by which to refuse retries. An outage's length is judged by the timestamp.

**Why it is open.** Three changes were considered, and none was built:

- Lower advice widens [K346](k346-routes-lost-with-their-tile.md), which loses data.
- A takeover margin of 10 minutes would spare the raise, as in [K568](k568-takeover-dates-claims-ahead.md). But the successor's advice would then trigger K346, and 0971154d has the present margin.
- A new owner could count each claim that is dated ahead as overdue. That misses an outage that ends near the date, and unsettles the strip for up to a TTL after each handover.

**Test.** `takeover_hides_overdue_lease.py --readded` is expected to fail.

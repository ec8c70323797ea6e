# Overload on 216 machines

## Questions

One host shows that a slow node no longer gets more packets from its peers and clients ([K226](../bugs/overload/k226-work-for-each-tile.md)). It cannot show 200 senders, or machines
that differ in speed. An earlier trial of [shedding](../bugs/overload/k293-slow-owner.md) passed on one host, and made 216 machines far worse.

1. With default settings and no fault, does any write fail?
2. Do writes still fail 20 s after a killed site has restarted, or after all machines have lost power?
3. Does shedding help or harm there?

The smallest cluster that has shown the overload has 216 one-core machines and 36 four-core generators.

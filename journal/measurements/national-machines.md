# The national load on 252 machines

## Questions

One host cannot carry 300,000 writes/s on 252 nodes, and [24 machines](regional-machines.md) show neither the costs that grow with the cluster nor the national load's busiest overlap.

1. Where does the time go at full size, and which machines are last? That decides what to speed up.
2. Does a node's cost grow with the cluster: more peers, more clients, and the controller's traffic?
3. Do the rush hour, a killed site and an apply under load meet their targets, with every answer right?

The smallest cluster with the layout is 252 one-core machines and 42 four-core generators.

# Simulating the cluster state and the controller

## Problem

The randomized runs changed a topology by restarts, which no longer does anything. The controller adds a second source of
changes, which acts on old reports and while faults are in progress.

## Decisions

- **Edits are drawn blindly, and invalid results are discarded.** The earlier edits each kept the layout valid by hand, which
  is why none removed a tile, a strip or a node.
- **Deleted data exempts single keys.** When a tile leaves a strip, its entries vanish from the registers of the other tiles, so
  the chain of agreed versions is no longer monotonic. Predicting the filtered registers would repeat the production code. Such
  keys must only converge, and the clients move on to new keys, which are checked in full.
- **"Untouched" is decided from the files,** by comparing the listings of each strip, and not by the product's difference.
- **Scenarios move replicas through the real controller,** which runs on three machines of its own. Forged revisions would have
  chosen the replica directly, but could not coexist with the controller that a report of redundancy needs. A scenario keeps a node
  stale by holding its requests for the state.

## What the first 50,000 seeds found

| fault | fix |
|---|---|
| New nodes that were a majority of their own file created a second cluster state. This failed 7 of the first 3,000 seeds. | Creation also needs some tile to have an owner, which needs a stored log or `--bootstrap`. |
| A wiped controller that had not installed any revision moved the state's voters to nodes of its file, which the state lacked. No later election had a quorum. | No voter is removed, and the state's voters do not change, on a file's placement. |
| A voter was removed although a remaining one had not answered the election. A machine that died just before a move stopped the tile. | A removal needs both answers. |
| A late acknowledgement of a dead replica hid it from the controller for ever. | The report also uses the verdict on the node. |
| A delayed append made a replica follow a released owner, which answers probes and never campaigns. The replica then blocked every election. | It asks a leader that is not placed each second whether that still owns the tile. |
| A replica placed after `declare-lost` cancelled the declaration by answering. | Only the header's members need to have it. |
| A node panicked when two of its tiles exchanged a cell of a field that it had just lost. | The message is dropped. |
| A node whose parent in the new tree was an added node missed the generation for 10 s, since its transport drops unknown nodes. | The previous tree is notified too. |
| If the only node that had installed the first revision was lost, the others waited for it for ever, although they held the log. | A node without a state may own the state's log. |
| A revision that was shown during a request was forgotten. | The node asks again. |
| A spare node whose file named only former replicas of the state never found it. | Unanswered reports make it ping other nodes, unless it owns a tile and has had the state. Without that exception, nodes that cannot reach the controller were never idle. |
| Two candidates that had both waited for a failed successor collided, and then waited up to 300 ms, since that wait had raised their backoff. | Only collisions widen the delay. |
| An abandoned copy stayed in memory. | It asks for its release like a replica. |
| With two machines, a move within a machine or a removal waited for ever. A drain of all replicas of a tile did too, and an interrupted removal could not be undone. The last two were found by reading. | The first two are refused. One of two drained replicas is moved. Applying the present generation cancels a removal. |

## Wrong guesses

One seed elected a second owner from a removed node's old image, another removed node's empty disk and a wiped member. That looked
like a fault of the floors. It is three disk faults: a removed node exits before it can report redundancy, so its loss never ends.
The runs now keep such a node off, as the daemon's marker and the instruction to delete its directory do.

## Known limits

- A new tile whose replica dies before the log is created has no owner to report it, so the controller does not repair it. It also
  blocks the removal of nodes until that machine returns or the tile is removed.
- While a new cluster's state has reached only a few nodes and those are down, added nodes with a later file can create a second state. Each side then logs
  the other's origin and ignores it. 2 of about 20,000 seeds reached this and failed.
- If the only other voter of a declared-lost owner has just left the tile's placement, `declare-lost` does not end the wait, because that voter cannot own the tile.
  The lost node must be started on an empty disk (not tested for this case). 1 of those seeds reached this and failed.
- A node whose file or stored state has none of the cluster's other nodes cannot find the cluster. It needs the present file and an empty directory.
- With a failure timeout below the round trip, a node that is only a backup of another finds that one silent about 18 times a second,
  since only acknowledgements of appends measure the round trip.
- If the first controller loses its disk before another machine has installed a revision, and returns with a later file that places the
  cluster state on a node which the others lack, they wait for that node. Starting it with the first file should end the wait (not tested).
  2 of 25,000 seeds reached this and failed.

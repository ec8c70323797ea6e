# K210: a delayed step closed a cluster that its repeat had refused

**Problem.** A restore looks for writes, and then asks the controller to close the tiles. If it is interrupted there, a client writes, and
a repeat refuses the cluster, the first command's request can still arrive. The cluster then served nothing, with no command left to open it.

| Option | Result |
|---|---|
| The repeat fences earlier attempts before it refuses | A command aimed at the wrong cluster would change its state. It also needs a repeat, which may never come. |
| Reopen after a timeout | Gateways would write to an empty cluster, and so make the repeat impossible. |
| **The owner of a closed tile with a write reports it, and the controller reopens (chosen)** | No restore can succeed after a write, so nothing is lost by it. It also covers a command that is killed between the closing and its second check. |

The controller can now end an attempt whose command still runs. That command would have waited for ever for the other tiles to close, so every tile
answers it as written. The flag is sent only during a restore, which needs the finalization.

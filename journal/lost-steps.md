# Recording a proven loss

**Problem.** After a fault past the parity, a step that could not be rebuilt showed as `ready`, and its nodes as `recovering`. Worse, it could not leave
memory: a node reports a step as spilled once it has all of its share on flash, and these never would. In a run of the history check, two of three nodes
rebooted while three steps were half spilled. Those held 19 MiB, which the next step needed, until somebody released them.

**Choice.** A node that has proven every missing fragment of its share lost has the ledger shrink that share to what it holds. The step is marked lost.
Nothing else knows of it: the node is whole, so it recovers, and the rest spills and is evicted by the usual rules.

| Option | Verdict |
|---|---|
| Free the step, and answer `data_lost` | With two of nine nodes gone, about seven ninths of the bytes can still be read |
| Record each lost stripe | A step of 2 TB has a million stripes, and readers find out by themselves |
| Have the node report the missing bytes as spilled | The step could be evicted, but the bytes would count against flash, and against memory where there is none |

Only the chosen one was built.

The proof is a reader's: more fragments are absent than the parity covers, in two rounds. Fragments also go absent by moving, so the ledger refuses a
proof from before the step's last move. Readers never look at the mark, so a wrong one could not cost a byte. If spill files are put back, the share grows
again.

The cluster is not `protected` while it holds a lost step, since what is left of a broken stripe would not survive another loss.

One wait is left, by design. The steps that a salvage dropped are a gap that a writer may still fill, so room is kept for one until the steps before it are released.
A run of the history check hung behind that room. Its one process is its own only consumer, and never read while it was refused, which asks for more
than promise 4 gives. So after a loss that process now reads its backlog once a put has waited 8 s.

# Repairing around a living node

**Problem.** A fragment moved only when its node was dead or draining. Two scripts showed a node that ran, and could neither read nor write
its flash: it rebuilt into its own memory until that was full, and the cluster stayed one fault from loss. A node that returns with less memory
or no flash is in the same place.

These options were weighed by reading the code. Only the last was built.

| Option | Outcome |
|---|---|
| Declare the node dead | It gives up the node's memory too, which three nodes cannot spare. And devices fail together, as when they share a file system |
| Mark the node's flash as failed in the ledger | The mark needs probes to clear it, changes the map each time, and does nothing for a node that lacks memory |
| Move, in memory, every share that a node cannot write | With every disk full, one repair would make each adopter give up shares that are synced, and take whole stripes off flash |
| Name the missing fragments in the ledger | Exact, but it takes a note for each on every replica |
| The node sheds its share of one step, while it lacks some of it and has no room | Chosen |

A share is shed as a whole, so it may include fragments that are safe on flash. It therefore moves as in a drain, from flash to flash, unless
the node can read none of it there. Only then does it move as from a dead node, which can take nothing off flash.

The node goes on rebuilding meanwhile, and stops shedding once it lacks nothing. So three nodes, which have no spare domain, do as well as
before, and two nodes with failed flash cannot pass a fragment back and forth.

What stays in the node's memory is protected, but not on flash. The node says so after its flash has refused writes for 2 s. A slow device is
not reported, so `protected` still waits for it.

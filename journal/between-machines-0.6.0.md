# A rack, and a busy model, between machines

## The questions

Each was written down before its machines were borrowed.

1. **How long is the worst stall of 20,480 + 4,096 ranks on a mesh, when a rack is destroyed under a backlog and the readers then catch up?** The goal is the calm stall and 2 s.
   One machine has not the cores for 24,576 processes. It takes the 224 machines of [the earlier runs](where-the-time-goes.md), and one more to watch.
2. **Does a model that leaves no core idle lose at most 5% of its wall time, with a call for each of 400 variables, over ten minutes?** [On one machine](busy-model.md) the ranks' cores also do the switch's and the nodes' share of each packet, there is no delay, and there is only one host.
   Eight hosts of eight cores, 24 nodes and two readers' hosts should answer it.

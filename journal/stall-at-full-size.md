# The stall at full size

## The questions

One machine has not the cores for 24,576 processes, nor a network that charges for each packet. So the 224 machines of [the earlier tables](where-the-time-goes.md) must answer these:

1. Before any change: which functions take a rank host's core during a put, and which take the nodes' control threads while readers catch up?
2. After the changes: how far are the stall and the step from the bare ones, in turn with 0.6.0 on the same machines?
3. What does a rack's loss add to the stall, and are nodes still declared dead with no fault?

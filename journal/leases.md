# Calling a live producer lost

**Problem.** A history run on an overloaded machine failed the rule that a producer is lost only after a lease of silence.

**Choice.** That run was the check's mistake. But reading the lease's path showed three real ways to blame a live client, and the leader now
counts only silence that it could have heard through.

The first of the three fixes has since given way to [renewing through the voters](renewing-through-voters.md).

## The run

The producer's last line is 3.22 s before the reader's `producer_lost`, and its lease was 3 s. That line is where the recorder may kill itself. The supervisor,
which took no status sample for over 3 s then, logged its end 2.4 s later, and the check took that for the last moment at which it was alive.

## The three faults

Each has a test in `tests/sim/staged/leases_test.cpp`, which fails when that fix alone is taken out. The first was hard to provoke. A single stalled
gateway never did it, and nor did 11 of 16 stalling at once. It took 27 of 32.

| Fault | Fix |
|---|---|
| Renewals go through a gateway. A client that has had to move often waits up to 4 s for a silent one, and the shortest lease is 2 s | While a node that is not dead has lately been silent, a lease lasts 4 s longer |
| An open did not renew the lease. A process that woke from a pause and opened a writer was judged by its renewal from before the pause, since commands travel at once and renewals with the next heartbeat | A writer's open starts its session's lease anew |
| The leader's verdicts went through its proposer, which repeats them to the next leader. One that was cut off with a verdict delivered it when it came back | Verdicts go straight into the leader's own log, and end with its term |

## Options for the first

None of the others was built.

| Option | Verdict |
|---|---|
| Always wait 6 s | No. Every dead producer would be reported 4 s later, for the sake of a rare case |
| Cap the client's patience at half the lease | No. The patience is what keeps load from chasing clients round the cluster |
| Watch only the gateway through which the client was last heard | No. It may have moved since, to the node that is silent |
| **Wait longer while any node is silent** | One number in the leader. A producer that dies with a node is reported after 6 s, not 2. The default lease of 30 s is unchanged |

A client whose own threads get no time for a whole lease cannot be told from a dead one. It is lost until it is heard again.

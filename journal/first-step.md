# The first step: cold connections

**Problem.** Tidewater's first step held the model 1.7 to 2.1 times as long as the bare put, where later ones took 1.05 times. The aim was 1.5.

**Choice.** Connections start with a window of 1 MiB. A rank connects shortly before its turn. A host's ranks share what they find
behind nodes' names.

## How I knew

I had blamed the handshakes' packets: 1,536 connections a host. Counters read four times a second on a rank host showed two other things.

| One host's first step | Connections made | Idle | MB sent in 250 ms |
|---|--:|--:|--:|
| The first 750 ms | 1,536 | 1 to 7%, once the ranks had begun | 13, 14, 26 |
| The rest | 0 | 32 to 50% | 75 to 117 |
| The second step | 0 | 38 to 42% | 100 to 145 |

The connections took about 2 ms of CPU each, far more than their eight packets. Each looked its node's name up, in a thread of its own. With
numeric addresses the same phase took under 250 ms. And the rest of the step was slow too, with idle cores. A new connection offers a window of
64 KiB, so a fragment of 256 KiB took three round trips, and the [budget](flow-control.md) took part of that for a queue.

## What each change gains

20 nodes of two cores and 10 rank hosts of four, with Tidewater's ranks and bytes for each. The variants took turns on one set of machines, where the bare put
took 1.1 to 1.5 s. Figures are the first step's stall in ms, and every run is given. The switches are in
[first-step-switches.patch](alternatives/flow/first-step-switches.patch).

| Variant | Runs | Median |
|---|---|--:|
| As it was | 2,218, 3,007, 2,123, 2,261, 2,120, 2,382 | 2,240 |
| Connecting near its turn | 2,526, 2,784, 2,355, 2,906 | 2,655 |
| A wide window | 1,765, 1,864, 1,919, 2,017 | 1,892 |
| A wide window, and near its turn | 1,527, 2,073, 1,710, 1,844, 1,858 | 1,844 |
| A wide window, and numeric addresses | 1,688, 2,565, 1,460 | 1,688 |
| **All three** | 1,525, 1,545, 1,645, 2,388, 1,601 | 1,601 |
| All three, with fewer packets in the handshake | 1,517, 1,570 | 1,544 |

- **Connecting late loses by itself,** since lookups and small windows then stand in the rank's own turn. It is kept because it is what
  lets lookups be shared: if all ranks connect at once, nobody has an answer to share yet. Connecting only at the turn took 2,679 against 2,099, on other machines.
- **Fewer packets gained nothing that shows.** That variant held the caller's proof back for its first request, and turned TCP's quick acknowledgements off. It is left out.
- **Numeric addresses were a stand-in for the address book.** Nodes could give out their numbers themselves, but a name need not mean the same on a
  node's host as on a rank's. What a rank's own host has found is right for its neighbours. On a site with DNS it also spares the server most of 49,000 queries in one second.
- **Connecting when a writer opens** was not built. It would hide the cost and not remove it, and most writers of small puts need two connections, not twelve.

With the address book in place of numeric addresses, at `2f0282e` on other machines, the first step took 2,567, 2,124 and 1,945 ms, each just after a bare
put of 2,257, 1,797 and 1,451: 1.14 to 1.34 times. On 64 [busy machines](figures-of-0.2.0.md#and-on-busy-machines) it was 1.65 and 1.47 times, so the aim is not safely met there.

## Widening the window

`SO_RCVBUF` is capped by `net.core.rmem_max`, 208 KiB on most systems, and it turns the kernel's tuning off. `SO_RCVLOWAT` enlarges the buffer and leaves
the tuning on. What the peer is offered after the handshake, by `TCP_INFO` on loopback, on Linux 7.3:

| The mark is raised, and lowered again | Window | After three packets of 60 kB |
|---|--:|--:|
| Never | 65,536 | 305,152 |
| After `accept` or `connect` | 65,536 | 589,824 |
| Before `listen` or `connect` | 1,048,576 | 1,376,256 |

The mark also sets the window's clamp, from which the scale is chosen, so the clamp is cleared again. Older kernels may start at 64 KiB whatever the
buffer. I had none to try. The sender's congestion window is not ours to set: at an MTU of 1,500 it still takes five round trips to open.

# The worst puts

**Problem.** The median put ran at the speed of its link, and scripts found five kinds that did not. Times here are from a busy 32-core machine with emulated links, unless they are the simulator's.

## A put that needs longer than its timeout

It was cut off, and its repeat began at the first byte, so it never ended. Tidewater needs 56 s at 10 Gbit/s.

**The default timeout now begins anew whenever bytes move:** the call's own, its writer's, or those that it waits behind. A transfer that fails is tried again for only one more timeout, since moving the same bytes again would
otherwise count as progress for ever. I first meant to stop the clock during any transfer, which needs no plumbing. But a node whose flash hangs answers pings, so such a get would never end.

Every language passes a timeout as a number, and a caller's own must still end the call. Taking 60 s for the default would break that for the likeliest value, and a negative mark would break callers' arithmetic. So the default is 60.001 s.

**A repeat goes on from where its put was cut off.** My first design kept whole stripes and sent the rest afresh under the same put's id. That is unsafe: a node may hold a later fragment from the first try, and the caller may have changed
those bytes. So the repeat first checks the digest of all that was sent. A put that was divided among threads keeps nothing, and its repeat goes in one piece. A get's repeat begins again.

The digest alone was not enough. A fragment that goes to a second node is made again from the caller's array. If that had changed, the try was cut off before the next answer, and the array was
then restored, the repeat committed the changed fragment: 9 of 60 seeds read wrong bytes. Such a try now keeps nothing. Otherwise the ledger sees a repeat as it sees a writer that paused, so its
checks of rewinds, restarted nodes and dropped fragments hold as they are.

Only a whole fragment counts as a move. With seven puts, a get and the nodes' own traffic on one lossy link of 2 Mbit/s, two of the five puts with the default timeout ended after a minute.
I infer that none of their fragments arrived in that time. With that speed for the ranks' host alone, none ended.

## A small stream behind its host's bulk step

A transfer now passes those of any stream that has two to four times as many bytes in the host's queue, or more.

| Option | Verdict |
|---|---|
| An even share of the budget for each stream | 128 members of an ensemble would each keep a fragment in flight, which is no flow control |
| Compare steps, which needs no stream's name | The first ranks of a newer step would pass the older step for ever |
| Compare the streams' queued bytes | Chosen. Streams of one size still share one queue |

Beside a step of 2.6 s on one shared link, the worst put of 512 KiB fell from 2,428 ms to 275, which is what one of 64 KiB takes there. With a link of 2 Gbit/s for each host, the median of 100 was 62 and 65 ms, and the worst 129 and 103.
A put crosses the host's standing queue three times, and that queue is about 18 ms, not the 5 aimed at: the quickest round trip creeps up under load, and five times it is forgiven. Bounding the creep
gave medians of 57 and 47 ms, no better worst, and a bulk step that was 4 to 15% slower, so it was left out.

The aim is a p99 of 100 ms. Four later runs of about 200 puts, with the bulk step's reader on another host, **met it** with 82, 77, 73 and 78 ms. I also tried bounding the creep only for 2 s after one stream has passed another
([the patch](alternatives/flow/short-queue-when-overtaken.patch)). Side by side, the p99 fell to 67, 67 and 62 ms, and the bulk step rose from 2,689, 2,677 and 2,651 ms to 2,754, 2,708 and 2,692. The bulk stall matters most, so that was left out too.

## Slow links

A claim lapsed after 60 ms, so at 100 Mbit/s all ranks sent at once. A job now counts as stuck only if no bytes are under way, and it has waited three times as long as the host's requests usually do.
A trace showed a second cause, on any link. After a second in the queue each rank declared itself oldest, and was first until its neighbours had done so, up to 25 ms later. Ten ranks set out at once. Now one rank's promotion covers all before it.
With both changes, 128 ranks took 15.2 s and 8 took 14.9. Before, 124 of the 128 had timed out after 42 s. I did not time the changes apart.

## Many hosts on one node

120 hosts put 4 MiB each on 4 nodes, at 5 Gbit/s with queues of 2 MB. The links allow 302 ms. One fragment from each host is already four times what the queues hold, so no budget avoids loss. The links stay busy all the same:
the time went at the end, to connections that had lost their last packets. The variants are in [many-hosts-switches.patch](alternatives/flow/many-hosts-switches.patch).

| Variant | First step, ms | Six later steps, ms | Packets dropped |
|---|--:|---|--:|
| As it was | 429 | 478, 579, 406, 475, 622, 570 | 18,403 |
| A first budget of 256 KiB | 453 | 426, 409, 454, 451, 417, 438 | 13,703 |
| **Sending again after 20 ms** | 329; 318 | 329, 313, 330, 413, 313, 392; 593, 183, 158, 305, 320, 314 | 23,853; 16,616 |
| After 10 ms | 368 | 325, 316, 314, 342, 315, 456 | 36,137 |
| A fixed receive buffer of 16 kB | 370 | 340, 314, 296, 293, 294, 305 | 0 |

Pacing each connection at a fixed 6 MB/s took 757 to 844 ms. The choice is one socket option, **but needs Linux 6.15.** The last row is the better design, and works on any kernel: a node would share a window among its busy connections.
A fixed one would cripple a long or fast path, so it needs a controller, which was not built.

## Puts of 80 KiB

They were mirrored, and so moved 1.78 times the bytes of large puts. Between hosts they are now cut 3+1, which moves 1.2 times. 2+1 would move 1.33 times, and 4+1 needs a fifth message for 1.11. A smaller least fragment for all
would also double the messages of puts up to 512 KiB, and on one host, where messages cost more than bytes. The price is twice as many fragments in the nodes' indexes for such puts.
The ledger promises room for the usual cut, so the finer one uses only nodes that are neither full nor shunned. At first it did not, and a put was refused where its mirror fitted.

On links of 100 Mbit/s, 20 MiB from 256 ranks stalled for a median of 618 ms, against 897 before and 482 in large puts: 1.28 times, from 1.86. At 1 and 10 Gbit/s the machine was too busy to judge, and gave 1.9 and 2.9 times.

## Links that are far too slow

Two cases collapsed, and were mended later: [a put over a few hundred kbit/s](bugs/slow_link_times_out_moving_put.md), and [1,024 readers on one host](bugs/crowded_host_chokes_its_link.md).

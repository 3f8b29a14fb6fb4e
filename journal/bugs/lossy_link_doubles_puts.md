# lossy_link_doubles_puts

**Open in part.** **Found by** a model, trying puts on slow links.

**How it showed.** Five puts of 1 MiB shared a link of 2 Mbit/s with a queue of 16 kB. All ended well after 90 s, but they had sent 22.5 MB where the
nodes stored 10.

**Cause.** Nearly every connection that a trace saw cut had bytes to send, nothing at the card, and had sent nothing again. The host's own queue was full and had dropped its next packet, and Linux then
waits half a second before it tries again. So the node owed nothing, and was blamed all the same.

**Fix.** `Channel::RefusedByCard` asks the kernel for that state, and such time counts only a sixteenth. A firewall's drops and a closed window look different, and count in full.

| Design | MB sent, where the test allows 15.7 |
|---|---|
| Before | Over 15.7 (one run) |
| Linux sends again within 1 s (`TCP_RTO_MAX_MS`). Not kept: on a host whose queue is longer, it would send everything twice | 11.5 |
| A refusal counts as a packet at the card, which is forgiven from 500 ms on. Most cuts come sooner | 9.6, 12.7, 13.4, 14.2 |
| **A sixteenth, from 100 ms on** | 8.5 to 12.7 in 14 runs, with a median of 9.4 |

Packets that are lost beyond the host still look like a silent node, and more patience for those would delay every failover.

**Test.** `test_lossy_link_doubles_puts`. It passed all 14 runs, but stays marked, since which packets are dropped is chance.

**Cost.** One system call every 20 ms for a link that has been silent for 100 ms. Behind a queue that never drains, a node is given up after about 0.9 s and not 0.15.

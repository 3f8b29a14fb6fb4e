# returning_node_outgrows_memory

**Fixed.** Under a memory limit, the node would have been killed at each attempt to return.

**How it showed.** Three nodes of 512 MiB held 18,700 unread steps of 64 bytes, whose records had borrowed 334 MiB of each. A node that came back empty peaked at 727 MiB, and one whose host had rebooted at 601.
When all three rebooted, they took 643 to 757 MiB.

**Cause.** A new arena is allocated before the node has a ledger, up to its first GiB. The node gave back the loan before it unpacked a snapshot, but it found that by reading the first fields, and so saw only the steps' loan.
Those of backlogs and dormant streams were stored behind the records. The encoded snapshot itself, 41 MiB here, also came into memory before anything was given back.

**The missing rule.** A node makes room for a ledger before it reads or receives one. A snapshot now has the sum of all loans right after its index, and the leader's pulse has it too. For the copy on disk, the node first goes by the file's size.

Allocating only a quarter of each arena until the node has joined would need none of this. It was not tried, since a small node would then no longer be refused at its start when `/dev/shm` is too small.

**The way back.** When the backlog was gone, the arena took its pages back, and the heap kept its own. After a salvage a node of 320 MiB stayed at 385. It trims its heap when it nears its memory,
but it went by its resident size, which leaves out pages that are allocated and not yet used. It now counts the arena's file too.

**Tests.** `test_returning_node_outgrows_memory`, and `Snapshot.TellsABacklogsLoanToo`.

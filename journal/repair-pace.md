# Why repair was slow

Since then, repair yields to puts: see [repair-under-load.md](repair-under-load.md).

**Problem.** Repair could leave a cluster unprotected for over half a minute.

**Choice.** Up to 64 fragments are rebuilt at a time, and repair's reads of flash go ahead of consumers'.

The [history check](history-check.md#the-two-long-unprotected-spells) twice saw a cluster stay unprotected for over half
a minute, after a disk was lost with a backlog on flash. In one, a wiped node rebuilt 7 MiB/s over links of 20 ms. The
guesses were the limit of four rebuilds at a time, the reply pacer, a full arena, and thrashing of the read cache.

## Reproducing it

The history load ran on loopback, on nodes with 64 MiB of memory and 256 MiB of flash. The consumers of the streams
without a queue limit were stopped until a backlog had formed, and were resumed as a disk was wiped. A throwaway build
logged, each second, the rebuilds that ended, how long they took, and how many were really reading.

The kernel had no `netem`, so that build could also hold each reply for 20 ms. That overstates a long link, because the
reply keeps its share of scratch meanwhile. Other builds and tests shared the machine, so single runs differ by a third.

## Four causes

| Cause | How it showed | Fix |
|---|---|---|
| The window took a wait for flash for a queue on the link. It shrank to less than one rebuild, and rested between them | With flash at 20 MiB/s, the keeper had four rebuilds out while 0.2 to 0.9 were reading, and 4 to 24 ended a second | A rebuild reports the delay that its replies met on the way back, as a direct read does. Gets that rebuild gain too |
| A rebuild that was under way at an audit was listed again, and made again as soon as it ended | 173 rebuilds a second shortened the list by 125. In the simulator, 665 for 342 fragments | The list leaves out what is under way |
| Four at a time cannot fill a long link | 170 to 183 a second at 23 ms each, with all four reading | Up to 64 fragments or 4 MiB. The window still bounds their reads, by the links' delay |
| Flash serves the oldest step first, so repair of later steps stood behind every reader that was catching up | With the three above fixed, rebuilds took 3 to 12 s each. Repair took 30 to 43 s | A read says that it is for repair, and goes first. Overdue reads keep one turn in eight, and spills a quarter of the device |

The records cannot show which of these the two spells met. One rebuild at a time, at 25 ms and 175 KiB, is the 7 MiB/s
that was seen.

The arena was full at times, which did not slow repair but wasted its reads: 430 of 1,182 in one run. More in flight
would waste more, so the keeper now starts only what has room. It still offers a full store one fragment a second,
because refusals are what make strays and stalled peers give up their memory. The pacer and the cache were not measured
alone.

Raising the limit of four alone was the obvious fix, and the window undoes it: with 32 out, 1.2 were reading. The fake
delay exaggerated that run, since it let replies without a body through at once.

## Results

Seconds unprotected, for every run of these builds. Seven nodes had about 710 MiB on flash, and one restarted with no
disk. The 21 nodes had two parities and 1,300 MiB on flash. A host of three stayed away, so 5 s pass before repair starts.

| Case | Before | The first three fixes | All four |
|---|---|---|---|
| 7 nodes, replies held 20 ms | 4.8, 6.2, 7.7 | 3.2, 4.1 | 3.3 |
| The same, with flash at 20 MiB/s | 9.9, 13.7, 13.8 | 10.1, 11.0 | 6.9 |
| 7 nodes, flash at 20 MiB/s | 14.1, 9.6, 10.4 | 7.7, 9.4 | 6.8 |
| 21 nodes, flash at 6 MiB/s | Over 45, twice | 36.9, 29.8, 33.5, 42.8 | 20.9, 26.2 |

What is left is mostly the devices. A wiped node must write about 80 MiB, which takes 4 s at 20 MiB/s. Each of the 18
survivors must read about 55 MiB, which takes 12 s with three quarters of 6 MiB/s. The price of the fourth fix is that
readers of flash get less of the device until repair ends.

The simulator's tests are exact:

| Test | Before | After |
|---|---|---|
| Round trips of 20 ms to rebuild 342 fragments | 255 | 18 |
| Fragments read to rebuild 277, with a full arena | 491 | 280 |
| Seconds for that, which the node's flash sets, in writes of up to 2 s | 6.3 | 7.2 |
| Spills waited out by 64 rebuilds of a repair | 40 | 10 |
| The same, of a get | 47 | 17 |

## Producers' stalls

`node-faults.json`, alternately, with the first three fixes. It uses no flash, so the fourth does not touch it. Each
stall is the worst from the fault until the next, in ms.

| | Before | After |
|---|---|---|
| No fault | 22, 29, 26 | 21, 23, 21 |
| A node restarts with no disk | 27, 27, 29 | 24, 28, 24 |
| Protected again after its restart | 861, 856, 781 | 765, 696, 739 |
| A node pauses | 346, 345, 346 | 346, 348, 346 |
| The leader crashes | 461, 394, 438 | 327, 339, 514 |
| The leader pauses | 379, 327, 413 | 411, 416, 395 |
| Node 1 crashes for good | 25, 23, 23 | 351, 23, 25 |

The 351 is not repair, which starts 5 s after that crash, when the steps are over. It is the size of an election, so node 1
had probably become the leader. That was not recorded. With that crash as the only fault, six runs stalled for 22 to 24 ms.

A history check of 80 s with all four fixes, seed 151 on 7 nodes, made 83,978 calls through 14 faults and broke no promise.

## A repair that never ended

Of 100,000 seeds, 40070 failed: a wiped node stayed one fragment short for 97 s, until readers released a step. No byte
was lost, but the cluster was unprotected while it had room to give.

The node had rebuilt its shares of two evicted steps, and its flash filled before they were all on it. The ledger counted
those 16 KiB as evicted, saw a third of the arena free, and so evicted nothing for repair. A newer step lay both in that
arena and on its flash. The rules involved had not changed in this round; a new random draw had changed what each seed plays.

| Option | Verdict |
|---|---|
| The node reports what is really resident, and the ledger takes the eviction back | Not built. It would correct admission too, but the node must tell bytes that are stuck from bytes on their way to flash |
| A flag that says the node is cramped | Not built. It is state to clear at restarts, and the ledger would evict everything while it stood |
| **The node asks to evict one spilled step of its own, once a second, while a rebuild does not fit** | No state. The ledger still orders it against opens, and a late repeat costs only a read of flash |

My first version evicted as the command was applied, and the seed passed. A second reading found that it could crash every node
at once: an open or a release later in the same entry broke the keeper's assumption that an evicted step is still there, and unread.
No seed was likely to show that. The command now only asks, and admission evicts after the entry's last command, as it does for every other cause.

### Making the count true

Asking cured the repair, but admission still overrated such a node's room. In `slow_flash_test.cpp` a node now comes back
wiped, with flash that refuses every write. The ledger offered 451,508 bytes where all arenas together had 259,840 free.

| Option | Verdict |
|---|---|
| A rebuild into memory takes the share's eviction back | Not built. The share could then leave memory only when all of it is rebuilt and spilled, and nobody reads it. A wiped node with ten arenas' worth on flash could fill up with parts of shares, and stop |
| A fourth count in each share | Not built. It ends exactly when the step is freed, but costs ledger memory for every node and step, and a command for each |
| **One figure a node: the bytes that only its arena holds, beyond its resident shares** | Eviction is unchanged, so those bytes still leave as soon as flash takes them |

I had thought that the node must tell bytes that are stuck from bytes on their way. It need not: both take room. The
keeper compares its figure with its replica's at every audit, and reports a difference at most four times a second.

With a true count, the ledger's own rule for a cramped repair fires, and the leader also starts spills for it, which asking
never did. But that rule knew only of nodes that are recovering, draining or dead. A node that is up, full, and finds a
damaged fragment had been served by asking alone, so the report also says whether the node lacks anything. That is not
the flag rejected above: eviction stops when the count shows room. The `Evict` command is gone.

Seed 40070 passes, but that proves little, since the first report changes what it plays. With no reports and no asking it
fails as before. In a throwaway build that held reports back until a repair had been stuck for 30 s, the first one brought
an eviction 7 ms later, and the repair finished. About 6% of seeds now report such bytes at some point.

The count follows the arena by about a third of a second at most, and it does not stop a repair from taking room that was already
promised. A backlog is admitted only if it fits without the roomiest domain, so one such node costs it nothing. A stream's
oldest step may have used that reserve, and its puts can then be refused as retryable, as after the loss of a node.

# The simulator, and what it found

## The problem

The promises must hold through kills, partitions, lost disks and memory pressure, in any order. Tests on real
processes try a few orders in a minute and cannot repeat one. `docs/simulator.md` says what the simulator draws and
checks; this is how it came to be so.

## Choices

- **Frames, not packets.** A fake channel reads a body from the sender's memory late and in parts, and writes it to the
  landing the same way, so a buffer that is let go too soon shows up under AddressSanitizer. One typed test holds the
  fake and the TCP channel to the same contract.
- **A kill runs no destructors.** The simulator must destroy the node's objects, so it copies the disk first and puts
  it back afterwards.
- **The status decides when a loss is fair.** A fault that destroys data waits until `GetStatus` says protected, not
  until the simulator's own view does. A wrong status is then a failure like any other, and that found bug 1.
- **A process for each seed,** so that a broken invariant or a hang is reported with its seed.
- **Tiny sizes.** With 4 to 16 KiB fragments and arenas of 2 to 8 steps, a seed is about 30,000 events and 20 virtual
  seconds, and takes about 40 ms. About one seed in five evicts a buffer.

## Bugs found

None returned wrong bytes. All but the last stopped progress or left data unprotected.

| | Seen as | Cause | Fix |
|---|---|---|---|
| 1 | The ledger never regained a leader after a loss that the status had called covered. 3 seeds in 10,000 | The status counted voters, not their hosts. With one of five gone, two of the other four could share a host. With two parities it allowed for only one loss | The voters must keep a majority after losing the worst domains |
| 2 | New nodes could not join once every founder had been drained. The commonest failure of the first run | The documented remedy is to list current nodes in the cluster file. A joining node then called one by the founder's id, and was hung up on | A node that is called by another's id still says who leads |
| 3 | A put got "no room" for ever, in a step whose room was reserved. 7 in 10,000 | A failed attempt's fragments stayed for 5 s. Each retry took the little that had come free, failed, and left its own, so the arenas stayed full of abandoned attempts | The client disowns an attempt as it abandons it, and the ledger fences the second copy of a repeated put |
| 4 | Repair or a drain stopped while other nodes had room. Bugs 4 to 6 together: about 1 in 100 | A fragment had one adopter, chosen with no regard to room | Adopters must have room, and others are drawn if nothing moves for 5 s |
| 5 | The same | Only a waiting step caused eviction. Repair did not, even with whole steps already on flash | Cramped repair spills and evicts too |
| 6 | A wiped node stayed "recovering" | Rebuilt fragments of an evicted share went to flash, but kept their memory while the step was open | They give it up, as the ledger had decided before the step was opened |
| 7 | Three healthy nodes were never protected. 9 in 20,000 | A removed node kept its vote when none could replace it | The tests on real processes found it at the same time: a removed voter is dropped |
| 8 | A rank's lease went back to a writer that it had abandoned. 1 in 12,000 | An attach that reached the log late replaced its successor's. That can reopen a closed stream, or make a live rank look lost | An attach carries the index at which it began, and the older one loses |

**Passing seeds hid bugs 4 to 6.** Some 35,000 seeds had shown no sign of them, because readers kept freeing steps, and
a freed step needs no repair. Once some seeds had readers hold their steps until protection was back, 30 of 2,805
failed. Bug 8 was seen in the code first: 5,000 seeds passed with a check written for it, before one failed.

**Still so:** when no node that could take a fragment has room, and nothing can be evicted, repair waits for readers
to release a step. About 1 seed in 5,000 gets there.

## The long runs

| Commit | Seeds | Events | Virtual time | CPU | Failed |
|---|---|---|---|---|---|
| cb588cc | 1 to 100,000 | 3.2 billion | 567 h | 64 min | 1, the checker's own mistake about a destroyed disk (below) |
| 5a7a464 | 1 to 100,000 | 3.2 billion | 567 h | 65 min | 1, seed 30820, which was real (below) |
| 1511a17 | 1 to 100,000 | 3.1 billion | 567 h | 68 min | 1, seed 97367, which was real (below) |
| cfb621f | 1 to 100,000 | 3.1 billion | 566 h | | 1, seed 81480, which was real (below) |
| df8f8b8 | 400,001 to 420,000 | 650 million | 113 h | | 0 |
| e9a9a8d | 1 to 100,000 | 3.3 billion | 565 h | | 2, seeds 17880 and 68810 (below) |
| 44f910b | 1 to 100,000 | 3.3 billion | 568 h | | 1, seed 66151 (below) |
| 12b0675 | 1 to 100,000 | 3.3 billion | 568 h | | 0 |
| 0fdc578 | 1 to 100,000 | 3.3 billion | 568 h | | 0 |
| 68a81ef | 1 to 100,000 | 3.3 billion | 567 h | 72 min | 0 |
| 50509ed | 1 to 100,000 | 3.3 billion | 567 h | 63 min | 0 |
| 27d4a02, with ASan and UBSan | 200,001 to 201,000 | | | | 0 |

The first of these killed 216,884 nodes, all of a cluster at once 33,327 times. It made 107,184 partitions and
isolations, destroyed or damaged 27,236 disks, and evicted 84,765 buffers. Each long run replayed about 5,000 seeds.

The runs at 68a81ef and 50509ed had the very same count of events, though the reply pacer changed between them. Seeds
draw fragments of 4 to 16 KiB, and only replies of 32 KiB or more are paced. So the pacer is left to its own tests and
the history checker.

**Seed 30820.** Three hosts; a node is drained, and its replacement is on the same host. Raft changes one voter at a
time, so for a moment there are four, two of them on that host. The host lost its memory just then, right after the
status said protected. Two logs of four are left and refounding asks for three, so the ledger stays down. Refounding now
[accepts two logs of four](ledger-replication.md#refounding-while-the-voters-change) once every node has answered. With that
change alone applied, this seed passes at 5a7a464, and so does its twin, seed 3912 at 3fbd297.

**Seed 97367** is the same fault with five voters, which the fix overlooked. Five hosts and two parities; node 0 is
drained, and its replacement on the same host makes six voters. Then that host and one other lose their disks. All six
answer, three have logs, and refounding asks for four. The seed also fails without the change for four voters.
Accepting three logs of six makes it pass, but that was not kept: the next five voters could commit on the three lost
nodes alone, so it needs guards like those for four. Meanwhile the status misleads, since the emptied node 0 says that
the cluster is waiting to start.

The fix that was kept avoids the sixth voter: among five, a vote that stays in its domain is given up first, so the move
passes through four, which can be refounded. A test that wipes two domains at every 7 ms of a move failed at 14 of 72
moments before, and at none after.

**Seed 81480.** Five domains and two parities. Node 0 is dead and has lost its disk. It holds nothing, so the status
said protected, meaning against one loss since only four domains were up. Two more then lost their memory. Our first
reading was that the fault script asked too much. But it had only believed the status, as an operator would, and nothing
there said that the cover had dropped. A dead node now counts until it is removed, so the status says not protected,
and it gives the number of losses that it speaks for. With that change and the script as it was, the seed passed.

**One seed in 100,000 was too few** for a fault that any drain could meet. A vote moves in a few round trips, and the
script seldom struck then. A new fault slows the links, drains a node and strikes within the move. With the refounding
rules of cfb621f it leaves the ledger down in 3 of 5,000 seeds.

**Seed 17880** was two members [refounding in turn](ledger-replication.md#what-the-stricter-tests-found-next), and is
fixed. **Seed 68810** has two streams and a ledger of 64 KiB. The oldest step of each is half filled, and both wait for
room in the ledger. About 1 seed in 1,500 did so before one step at a time was allowed to overdraw; this one still did.
I guessed that the smaller step had taken the overdraft, and giving it to the larger changed nothing. A dump showed the
two steps at 28 KiB between them, and 217 fenced attempts at 31 KiB: a rank that cancels and retries adds one each time,
and they stayed until the step was complete. The list now has a bound. When it is full, all attempts so far are fenced
at once, by the log's index, and it starts again. With that alone, the seed passes at the commit where it failed.

**Seed 66151** left a fragment unrepaired until a release, on nodes that were all full by the ledger's count. One had
room, since a store evicts whole fragments and the ledger counts bytes. When the ledger finds no adopter, each node that
may take the fragment now looks at its own arena.

## Sixty nodes

Only 1 seed in 100 has a feed tree at all, so `staged/feed_test.cpp` sets one up. It pauses the leader for 350 ms and
for 2 s, and kills the six busiest inner nodes during a pause. It found no bug. Over 12 seeds of each test, no node had
more than 10 subscribers, and the busiest node's busiest second was at most 2.6 times that before the faults. As a check
on the test, sending every detour to the leader gives it 59 subscribers and 5.3 times the traffic, and the test fails.

The first version took 22 s a run. The time was the checker's, hashing 60 replicas of a backlog that grew while the
reader waited for the dead nodes. A queue limit of 4 steps brought it to about 3 s.

## Failures that were the simulator's own

- Fragments "missing" after a restart on failing flash. The store rightly had not read them yet. The first correction
  went too far, and remembered the contents of a disk that had been destroyed.
- Arenas smaller than one fragment, which `--memory` does not allow.
- An operator removing a node that had never joined, and a restarted reader that missed a rewind.

## Planted bugs

`tests/sim/planted/run.sh` applies each to a copy, and requires a seed that fails with it and passes without.

| Bug | Seed | Caught as |
|---|---|---|
| Acknowledge before parity | 1 | A node lacks a fragment of a committed put |
| Count a retry twice | 1 | A node lacks a fragment of a committed put. At seed 2, a step is complete before every participant has sealed |
| Free early | 1 | A step was freed before all its consumers released it |
| Evict a pinned buffer | 6 | A step was evicted while it was being read |
| A restarted voter votes at once | 2 | The cluster is never protected again |

The first version of the first patch dropped the wait for all parity. The ledger refused every such put for want of a
receipt, so it tested the ledger and not the checker. The patch now skips only parity bound for a node that has already
given one. Seed numbers are those of 50509ed, and hold for one commit, since any change to the messages changes every run.

## Reaching the reply pacer

The pacer holds replies of 32 KiB or more, once 1 MiB is in flight, and no seed has a fragment above 16 KiB. Larger
fragments would have made every seed slower. Instead the three thresholds are part of a node's configuration, and two
seeds in five scale them down, as far as one reply at a time. The upper limit has to shrink too, since prompt replies
raise the limit past anything that these steps can put in flight.

Of seeds 1 to 10,000, 2,429 held a reply back, 154,657 times in all. None failed, and no check changed.

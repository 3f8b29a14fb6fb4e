# Room in detail

Read this if you work on admission, or need to explain a wait that [Room for steps](../../docs/admission.md) does not.
[The journal](../windows.md) has the reasons for the rule.

## How a window is estimated

A window serves its stream's lowest steps that have not been evicted to flash. A declared window is granted before the
stream's first step is admitted. Without a declaration, the window follows what the stream has done:

- A step is assumed to be like the one that was declared last, and to come in as many puts as the last step of its size.
- The window has one step more than are open, and as many as one consumer has had open before, up to 64.
- It has one more for each subscriber with a [`max_lag`](../../docs/subscriptions.md#skipping). So does a declared window.
- If a step's number was skipped, or the stream does not start at 0, it has one more in case that number still comes.
- Each stream that has a writer or a reader, but no step yet, is assumed to have steps like those of the backlog that is
  asking for room.

A window ends when its stream is closed. An estimated window shrinks to one step when its producers are lost and have left
steps behind. That stays a floor for 30 s, or for its fill timeout if that is longer, and afterwards while one of those
steps is in memory. A stream with no step and no writer keeps its window for the same time, and for as long as a reader
waits for it.

With over 256 streams, memory is [dealt out at a pace](../work-at-the-limits.md#deals). A step that its stream has no
grant for may then wait for the next deal: 50 ms, or 0.1 ms for each stream if that is longer.

Backlogs leave room for other streams' largest steps only if those fit beside all floors and the reserve. If not, they
leave at most half of memory for them, as they do for streams of unknown size. A stream's first four unreleased steps
leave only one step of that half. But they leave all of it if the floors fit at that size with no margins and no reserve.

A shared quota has no reserve. So backlogs also leave each stream under it two steps, if those fit without their margins.
A second step lies in its window, and may take the room of another stream's largest step. Give a stream whose steps
vary widely a quota of its own.

A new stream that comes behind a full backlog gets most of the reserve for its first step. If it needs more, it waits
for a spill or a release, and is the first to get what that frees. A step stays in line after its put has timed
out, and its stream's later steps wait behind it. Abort a step that you skip.

## What a needed step takes

A [needed step](../../docs/admission.md#the-rule) that the rule does not admit goes through this list, and stops when it fits:

1. Steps that are on flash leave memory.
2. It does without its forecast of small puts, and then without its margin for the loss of a host. Without that margin,
   it must fit in the room that stripes of full width can use.
3. It takes what other streams have been granted above their floors, unless its own stream is new.
4. Steps that expired with no put lose their room.
5. Unfinished steps beyond their streams' floors lose what they have not filled, those furthest ahead first.
6. If it lies in the floor of a stream that has begun, admitted steps and other floors lose their margins.

The last three happen only if they are enough. A step that is paused in this way keeps its puts, and waits in line for the
rest of its room. Repair likewise keeps no room for a step that could not be finished before a release anyway.

Floors also do without their margins if all of them fit only then, as may happen after a drain. While a host is down, that
includes the floors of new streams. Under a shared quota, no floor's margin holds up a needed step of a running stream.

A stream's first step is refused with `too_large` unless it fits beside the reserve. Once something has been put, the
stream's next steps may count on the reserve, so a drain or a join does not end a running model.

## When a step takes more than it was given

A step in its stream's floor keeps its room from its first put on, however late its other ranks are. That room grows
with what its puts have cost. Puts under 128 KiB are usually mirrored, which is faster. Once they outrun the step's room
while memory is short, or under a quota, clients stripe them at full width in fragments down to 4 KiB.

If the room that a step has grown to is not free, or hosts are lost or drained, steps that were admitted later give their room back.
They keep their puts, and `status` shows them as `waiting` until it is their turn. Each stream's first unfinished step
goes before any stream's second, and otherwise the oldest goes first. A put that would take its step past all of memory
fails with `too_large`. If only its stream's later steps are in the way, it gets `backpressure`.

A step that has room is finished even if undeclared puts of a few KiB take it past its quota. A running stream's floor
may pass the cap too, if a join or a drain has narrowed its stripes since the quota accepted a step of that size.

A quota's cap on memory also counts what the ledger
[borrows for a backlog's records](../../docs/limits.md#the-ledgers-memory), on all nodes together. Records never go
to flash, so a backlog of small steps waits once they fill the cap. They hold up no step that is in a window. The ledger
borrows in lumps, so the use can pass the cap.

## What the ledger's records cost

Steps may borrow up to three quarters of the arena for their records, unless a node has `--ledger-memory`. Any step that
readers need may borrow, and empty promises yield to its loan as they do to its bytes. Two steps of each stream's backlog,
besides those that readers have open, may borrow what the other streams' windows leave. What one stream has borrowed does not count against another's backlog.

A stream's floor includes the loan that its next steps would take. New streams leave that of its last step, and backlogs
that of its largest. When a step waits for memory, the ledger forgets freed steps and repays what it does not use.

An arena lends only whole pages. While something waits for a loan, nodes move small fragments together to free them.

| Record | Costs each node at most about |
|---|---|
| A rank with one box | 0.75 KiB in its stream's first live step, 0.25 KiB in each further one, and 0.1 KiB in each of the last three freed |
| A rank with one box, in a step of a deep backlog | 450 bytes divided by the number of nodes, or 45 bytes on ten or fewer |
| A node, in such a step | 0.3 KiB |
| Each further box. Arrays and steps that repeat a rank's boxes share them | 90 bytes with one axis, and 35 more for each other |
| A step, or a stream | 3 KiB |
| The store's table of a step's fragments | 1.1 KiB |
| With flash, a fragment that the node holds | 150 bytes |

Readers leave notes in their stream's record while they wait for a step. If the ledger is full and cannot borrow, it
forgets those before it refuses a stream's oldest step, a writer, a subscription or a new stream.

A subscription may take the ledger past its budget, by up to half, if steps cannot be freed without it. That applies to
the first subscriber of steps that wait for one, and to a group that changes its terms or its size while it holds steps. Any other
subscription gets `backpressure` until steps are released. A waiting step keeps room for a group of about 256 ranks, so
a much larger group should subscribe before its backlog fills the ledger.

A node that is smaller than the others may join only if it can hold the ledger, including the records that unfinished
steps will add. Otherwise it exits with an error.

## What else callers make a node hold

| What | Bound | What happens past it |
|---|---|---|
| Readers' pins, at about 130 bytes each | They are records, and may borrow like the others. The smallest nodes hold 16,000 even with a full ledger and no loan | An open waits, and then gets `backpressure` |
| Requests over 8 KiB, such as a long declaration or list of boxes | 256 KiB at once, or one request, and 1/4,096 of the arena | They take turns |
| Replies with a declaration of over a few KiB | 2 MiB at once, and 1/2,048 of the arena | They take turns |
| Connections, at about 1.5 KiB each | See [the limit on clients](../../docs/limits.md#clusters) | Idle data connections are closed, and new clients try other nodes |
| Data threads, at about 85 KiB each | 64 | |
| Threads that [unpack](../../docs/precision.md#packing) at once, at 264 KiB each | 12 | They take turns |

If a client stops in the middle of such a request or reply while others need the room, the node disconnects it after 2
s. It also disconnects the other clients of that host that have been silent for 1 s. They connect again by themselves.

A node sends the plan that answers a get in pages, which are shorter while other readers are waiting for theirs. A
reader keeps the plans of its last 8 large gets in its own process, in at most 128 MiB.

Within 8 MiB of its `--memory`, a node gives back the pages of heap and code that it no longer uses.
[memory_shares.h](../../src/node/memory_shares.h) divides that memory.

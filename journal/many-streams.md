# Many streams, and unused reservations

**Problem.** 20,000 declarations on as many streams took 125 s on real nodes. Every entry made admission pass over all
buffers twice, once to find those waiting and once to sum what was promised. Streams were also never counted against the
ledger's memory, and never forgotten.

**Choice.** The state keeps the waiting set and the promised sum in step, and a property test recounts both. With no
network, 16,384 declarations on as many streams then took 55 to 86 ms on a loaded machine. The run on real nodes was not
repeated. The warden still passes over all buffers 20 times a second, and a waiting backlog costs a pass over all streams.

Forgetting a stream loses what tells a late retry from a new step. So only finished streams go, the oldest first, and only
when a new one needs the memory. A rewound stream stays: its epoch is all that keeps an earlier attempt's writers out.

**A mistake.** A step that was declared but never written kept its room for ever, and blocked another stream. Letting an
expired, empty step lose its room fixed that, and brought an endless loop: the expired step was admitted, lost the room to
a step that still did not fit, and was admitted again. 400 simulator seeds and 1,500 runs of the deadlock test passed. It
showed only when a bug planted elsewhere in admission, to test the tests, made one hang rather than fail. Expired steps now
wait behind any oldest step that has not expired (`expired_steps_do_not_take_turns.txt`).

**Another.** A full ledger also forgot finished streams, any of them, and a stream whose only producer had just died counts as finished.
A history check with 13 streams caught it: readers that had been told `producer_lost` went back to waiting, and when the producer
repeated its last step they got that step twice. The manual even said so, as "unless the ledger is full". But a full ledger is
ordinary back-pressure, and forgetting 3 KiB bought nothing.

| Option | Verdict |
|---|---|
| Always keep the last 16 | Sixteen streams of 4,096 ranks would fill a default ledger for good, and a job with 20 streams would lose four |
| Forget only large streams | The largest is the model's own |
| **Let finished streams keep an eighth of the budget, and drop their ranks before any stream** | What makes a stream large is its ranks. What keeps a step from coming twice is a few intervals |

## Dormant streams

Forgetting a finished stream let a repeated put be delivered twice, and keeping every rewound one filled the ledger for good.
Both now go dormant: a hash of the name, and the stream's own record without its ranks, encoded. Members of an ensemble end
alike and share a record, so each costs 128 bytes of the budget, against about 3 KiB.

The first version kept them in an eighth of the budget and then forgot the oldest, which only moved the fault: after 7,000 streams on the
smallest ledger, a repeated put came twice again. Bounded memory cannot know endless names, so something must give, and it must not be silent.
Only the last option was built.

| Option | Verdict |
|---|---|
| A Bloom filter of forgotten names | No. It refuses new streams at random, more often as it fills, and cannot tell a new step of an old stream from a repeat |
| Forget after some days | No. The ledger has no clock, and a requeued job may come at any time |
| Refuse writers that are older than the last forgotten stream | No. A restarted producer, or any `sluice put`, is a new writer |
| Keep the table on disk | No. The ledger does no I/O, and every replica must decide alike |
| **Borrow from the arenas, then refuse new names until an operator forgets the old** | An eighth of each arena at most, and nothing until the ledger's own eighth is full |

That loan is kept apart from the steps' loan and from the budget. The budget's rules are fractions, such as seven eighths for a backlog, and a table
twenty times its size would have left a backlog nothing. The table was a list that was searched from end to end. It is now 256 sorted pages, which
encode in order, so a snapshot needs no sort. The hash grew from 64 to 96 bits, since 4 million names would collide in one cluster of 2 million.

| Dormant streams that ended alike | Adding one | Finding one | Their part of a snapshot | Encoding and hashing that |
|---|---|---|---|---|
| 35,000 | 0.2 µs | 0.1 µs | 0.7 MB | 0.7 ms |
| 1,000,000 | 0.8 µs | 0.4 µs | 19 MB | 19 ms |
| 4,194,304 | 6 µs | 1.1 µs | 82 MB | 83 ms |

These are CPU times of the table alone at `-O3`, one run on a busy machine. The loan counts in the nodes' slack and in the period of their comparisons, as the rest of the ledger does.

## Idle streams

A backlog left room for two steps of every stream that was not closed, for ever. Four streams that had each put 60 MiB once made an
empty cluster refuse its second step of 3 bytes.

**A wrong guess:** that a stream with no step and no writer could simply claim nothing. The deadlock test failed at seed 377. A script
has no writer between two commands, and another stream's backlog took the room that its reader was waiting on. So an idle stream's
claim counts while memory holds a step of every stream, which is when the promise applies, and the leader ends it after 30 s or the
fill timeout. Claims that add up to more than the whole cluster leave a sixteenth of it.

## A rank that writes out of order

The history check once saw a 26 s stall. Ranks far ahead had used the quarter of the ledger for steps ahead of an unfinished one, and
the late rank wanted to put the next step before it sealed that one. Reserving the missing puts of each earlier step needs an estimate
of them, which uneven ranks defeat. Instead the nth step ahead may always take 1/(n(n+1)) of that quarter. The shares add up to one more quarter,
which the oldest step's overdraft covers.

## Streams at their queue limits

With 4,000 other streams waiting at their limits, a small step took 77 ms in place of 2. Each entry made admission sort every waiting
step, and add up every stream's claim.

| Change | By itself |
|---|---|
| The line holds only each stream's first waiting step, and none that its queue limit holds. A running sum bounds all claims, so they are added up only when memory is nearly full | The median step was 4.5 ms with no other stream, and 5.0 with 4,000. The idle leader still used 30% of a core |
| The leader's passes over all steps, for timeouts and spilling, come at most every 50 µs a step | The idle leader used 7 and 8%, against 3 and 4% with no stream. The medians were 1.8 and 1.8 ms in one run, and 4.7 and 4.0 in another |

These are 100 steps of 800 bytes from Python, on 5 nodes built at `-O1`, on a machine with a load of 55 to 60 on 32 cores. The two halves of the
first change were not timed apart. A pass still takes its few milliseconds in one piece, and streams that wait for memory, not at a limit, are still all looked at.

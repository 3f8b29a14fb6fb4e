# The arena and the flash tier

Since then, nodes read ahead: see [read-back.md](read-back.md).

**Problem.** A node must hold exactly what the ledger counted, through crashes and bad devices.

**Choice.** Records may be scattered over the arena, so fragmentation refuses nothing. One bit commits each record. Whatever
goes to flash is read back and compared before its memory is given up.

The store has four jobs that pull against each other: admit exactly what the ledger counted, survive
`kill -9` at any instruction, stay inside `--memory`, and lose nothing to a bad flash device.

Figures come from a throwaway program that called the store directly, with no sockets. It ran on a
32-core virtual machine at a load average of 12 to 22, with ext4 on a virtual disk, so they are
noisy. Options marked "on paper" were not built.

## Fragmentation must refuse nothing

The ledger admits a step by adding up `StoredBytes`. If fragmentation can refuse a fragment that was
counted, a late producer's reserved room is not really there.

| Option | Cost | Verdict |
|---|---|---|
| Scatter over extents, each with its own 64-byte header (the first plan, on paper) | A one-granule hole loses 25% | An exact capacity would have to be 75% of the arena |
| Compact (on paper) | Moves records that sockets are using | Conflicts with sending and receiving in place |
| Scatter, with a table of 4-byte links beside the granules | 1.6% of the arena, always | Chosen |

A scattered record takes the same granules as a contiguous one, so `Capacity` is exact. Links are
written only for scattered records and read only by recovery. Scattered records are still received
and sent in place; only selections and checks join them up in scratch.

The free list is on the heap. Keeping it inside the free granules would cost no heap, but then a
stray write to the arena file would crash the node instead of failing a checksum.

## Crashes

A bit marks each record's start. It is set last and cleared first, and one byte store is atomic, so
there is no log. Because recovery looks only at marks, payload that contains a valid record cannot be
mistaken for one. Segments carry the same bitmap: following lengths from record to record would let
one bad header cost the rest of the file.

The test kills a process 200 times while it stores and drops in a tight arena, and compares what
comes back with what the victim had noted. Recovering 140,000 records of 4 KiB takes 74 to 117 ms.

## One lock

The index has one lock, never held over payload. With 4 KiB fragments, and threads doing nothing else:

| Threads | Stores a second, with the copy | Pins and unpins a second |
|---|---|---|
| 1 | 1.35 to 1.55 million | 5.0 to 5.4 million |
| 2 | 0.87 to 0.95 million | 2.0 to 2.2 million |
| 4 | 0.55 to 0.70 million | 1.5 to 1.9 million |

It scales backwards, but stays above the 500,000 a second wanted, and real threads spend most of
their time in the kernel. Sharding would split the free space that exact admission needs whole.

**A wrong guess.** `Drop` freed 256 fragments at a time and let go of the lock in between, which was
meant to keep other threads' waits short. Dropping 70,000 fragments, interleaved with another
generation's, still made another thread wait 8 to 22 ms, up to most of the whole drop: the dropper
took the lock again before any waiter had woken. With `PoliteMutex`, which lets the waiters through
between batches of 1,024, the worst wait is 0.2 to 0.9 ms. The drop itself takes 19 to 34 ms.

The index measured 58 bytes a fragment, 1.3% of a 4 KiB record. For 8-byte fragments that would be
23% of the arena, so the index has a budget of 1 MiB plus 1/32 of the arena, past which the store
reports full.

## Checking a write

A device that corrupts silently can only be caught by reading back, so every segment is read back
into the buffer it was written from and compared by checksum, before any memory is given up. The
read-back is not charged to `flash_bytes_per_s`: the limit models a device's rate for useful bytes,
and charging it would halve the spill rate.

| Limit | Spill | Read | Bytes read / asked for |
|---|---|---|---|
| 50 MiB/s | 51.2 MiB/s | 49.3 MiB/s | 1.004 |
| 200 MiB/s | 203 MiB/s | 199 MiB/s | 1.004 |
| none | 830 to 940 MiB/s | 1,170 to 1,420 MiB/s | 1.004 |

Spill is a little over the limit because the runs last 3 s and the pacer allows 50 ms of catching
up. I/O is one operation at a time, so a fast NVMe device will not be saturated.

## Reading

Records are packed at 256 bytes, but direct I/O reads pages, and a block's checksum is at the far end
of its record. Without a cache a 4 KiB fragment would cost two or three pages. A 1.5 MiB page cache
fixes that for reads in order, and lets readers that ask at about the same time share one read.
Fragments of 1,000 bytes cost 1.28 times their
size, which is their records' padding; the first version of the test forgot that and expected 1.1.

I first accepted that readers further apart each cost a read. That lost the spill burst
([admission-and-spill.md](admission-and-spill.md)), so whole records are now cached in the arena's free room:

- A read that spans more than half of a record fetches all of it, if there is room to keep it. Thinner
  reads cost only their own pages.
- A copy is never marked, so a crash leaves free room. It is never pinned either: replies are copied out
  of it, so a put that needs the room waits for one `memcpy` at most, and admission need not know.
- Copies that have served as many bytes as they hold go first. In `slow-flash`, where memory is full and
  the cache has only the repair reserve, that cut reads from 8.6-8.8 GiB to 8.4-8.5; with no cache they
  were 10.2. Displacing the newest copy instead of the oldest gave 8.1 in one run, no better than the
  8.0-8.4 that the same build gave without it.
- Hits empty the read queue at once, and a spill slipped into each gap: the test of the device's shares
  saw spills take 37% instead of 25%. A spill now waits briefly for the next read.
- I did not build read-ahead. The readers' own requests brought a step back in time.

Replies from flash and selections from memory have separate scratch. With one pool, reads queued for
a hung device would hold all of it and stop reads that never needed flash.

## What counts as proof of loss

Readers add up "absent" answers to prove that data is lost, so the store says it only when sure.

- A checksum failure discards the copy, but only after a second read that bypasses the cache.
- An I/O error never discards. A shared fault, such as a driver reset on every host, would otherwise
  make every node throw away good copies at once. After three failures in a row the fragment is listed
  as unreadable, so that repair can replace it; a successful read clears that. The three once needed three requests, and a reader
  asks once: with a node's flash gone, every get came from parity while status said protected. The store now repeats the read itself.
- A segment that cannot be read at start is kept and tried again every 2 s at most. Its name holds its
  newest generation, so only fragments up to that one are in doubt. The price: a file that never
  becomes readable keeps its space, and loss in those generations is never proven.

## Stalled peers

A paused client can pin dropped records, hold a half-filled slot or sit on scratch, and the ledger
counts that memory as free. Its connection is closed after about 1 s without progress if someone
else needs the memory, and after 30 s otherwise. Stalls are counted in timer ticks rather than by the
clock, so a node that was itself paused does not close all of its connections on waking.

# Reading a backlog back

**Problem.** A node read flash only when asked, one record at a time, and its one flash thread also built every reply. The device
was idle between a reader's requests, and for as long as the reader computed.

**Choice.** When a reader opens an evicted step, each node fetches its data fragments of that step and the next into its free room,
in runs of up to 2 ms. Data threads answer from that cache.

## What was slow

Large steps already came back at 88 to 99% of a capped device, whoever cut across whom. The gaps were elsewhere:

- A reader that computes for as long as it reads got half of the device.
- Readers of a small, mirrored put each chose a copy at random, so both copies were fetched. On flash they now take the first.
- Records lay on flash put by put, while readers take every put's first fragment, and then every second. They now lie in that order.

The store cannot tell data from parity, or which step is next, so the keeper's side tells it. Guessing from the requests would have
fetched parity, which is half of a mirror.

## Each change by itself

Five nodes and their ranks on one virtual machine of 6 cores, whose disk read 3.5 to 4.2 GB/s in 2 MiB requests and 2.0 to 2.1 in
256 KiB. Readers were held until all steps were put. The figures are MiB/s of verified data over the middle of the backlog, as the
median of three machines, which differed by up to a factor of 2. Each column adds one change.

| Uncapped | Before | One copy, and the order | Reading ahead | Replies from data threads | Runs |
|---|---|---|---|---|---|
| Steps of 256 KiB, 4 writers, 1 reader | 179 | 195 | 219 | 238 | 287 |
| 16 MiB, 16 writers of rows, 8 readers of columns | 954 | 859 | 987 | 1,344 | 1,273 |
| 256 MiB, 8 writers, 4 readers | 1,187 | 1,436 | 1,482 | 1,062 | 1,125 |

The last row shows nothing but noise: those runs last a second, and the readers' verifying shares six cores with the nodes. So one
node's limit on a fast device was not measured. It still has one request in flight, which on this disk could reach the device's rate only in runs.

| Share of a capped device's rate | Before | One copy, and the order | All |
|---|---|---|---|
| 16 MiB, with a reader that computes for as long as it reads; 10 MiB/s a node | 50% | | 100% |
| 1 MiB from 64 writers, 4 readers; 50 MiB/s | 54% | 81% | 74% |
| 256 KiB | 65% | 59% | 66% |
| 16 MiB from 256 writers, 16 readers | 73% | 74% | 73% |
| 256 MiB in tiles, 15 readers | 90% | | 87% |

## Why three quarters

I had guessed that the 73% was a wait for the node with the largest share. But a device ten times slower gave 77%, and `status` showed every node reading
the same bytes, and also still writing. Copies that had been ordered during the lag went on with their quarter of the device, though no put needed
their room. A spill now has that share only while a put or a repair waits for it. One run each, on a quiet machine, at 20 and 50 MiB/s a node:

| | Before | Spills give way | And 8 MiB are read ahead, not 2 |
|---|---|---|---|
| 16 MiB from 256 writers | 73%, 73% | 98%, 98% | 98%, 98% |
| 1 MiB from 64 writers | 63%, 75% | 70%, 96% | 97%, 96% |
| 256 KiB | 74%, 66% | 95%, 59% | 96%, 64% |

The last figure would need a step every millisecond. One reader's open, get and release take 1.1 to 1.2 ms from memory, and 1.6 to 1.9 from uncapped flash.

## What it can waste

A reader of a thin section has the whole step fetched for it, as far as the free room goes. That happens only while no request
waits, or beside a request for most of a record. What was fetched ahead gives way to puts, and to any record that is being read.

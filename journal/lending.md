# Lending the producer's pages

**Choice.** A producer lends its pages to the socket with `vmsplice`. The checksums are copied, and the node checks each
fragment before it keeps it.

## The problem

`bulk` stood at 2.1 to 2.35 times Valkey with a replica and `many` at 1.9, against a target of 2.5. A byte
was copied three times by the kernel: into the producer's socket, out of it into the arena, and into the
consumer. [The round before](cost-per-byte.md) had declined to remove the first, guessing that making it
safe would cost most of the gain. This round measured that.

Figures are steps a second with `--no-barrier`, medians of four or more alternating runs, on a 32-core
virtual machine about 2.7 times as fast as the one in the first published comparison. Its speed drifts
by 10% within minutes, so compare only within a column.

## What makes it safe

`vmsplice` gives the socket references to the caller's pages. A put that ends in the usual way has heard
from every node, so nothing refers to them any more. One that is cancelled, or goes around a slow node,
leaves references in a socket, and the caller then overwrites the pages.

| Way out | Verdict |
|---|---|
| Wait for the kernel to let go, as `MSG_ZEROCOPY` reports | A paused node would hold the put, which routing around exists to prevent. It also copies on loopback |
| Reset the connection | It does not recall what is in a network card's ring, or in a local peer's queue |
| **Copy the checksums, and have the node check the body before it keeps it** | Changed pages are refused. A node also stops acknowledging what the network damaged |

The price is that such a node may be *sent* up to a window of the caller's later bytes. It is a node that
the caller trusts with its data, and it discards them. The first plan had the rule that no send from
the caller's memory outlives the put; this replaces it with "no node keeps one".

Scratch is never lent, because it is reused as soon as it is sent: holding it until the answer would
make it cold. So parity and gathered runs are still copied.

| | `bulk` | `many` |
|---|--:|--:|
| Copying | 20.7 to 21.4 | 57.4 |
| Lending, unchecked | 22.5 to 24.9 | no gain |
| Checking on arrival | 22.9, with lending | 55.6, without |

The check is cheap because the kernel has just written those bytes, on the same core.

A pipe lasts for one call. A kept pipe needs a way to take back what a full socket refused, and a user's
hundred ranks would use up the allowance of pipe buffers. Keeping it gave 22.1 against 22.1 on `bulk` and
58.6 against 57.8 on `many`; a pipe of 512 KiB gave 22.0 and 57.9. Nodes keep `sendfile`: `vmsplice`
there gave 22.4 and 54.3.

## Lending made `many` no faster, until the encoding moved

I expected `many` to gain as `bulk` did. But its ranks write 1 MiB, wait for room while 255 others run, and
only then checksum it, from memory. The copy that lending saved had been reading a warm cache.

So a put of one stripe is now encoded *before* it asks for room, while the model's bytes are still in
cache. That holds one stripe's parity, for one put a client at a time. If the cluster has changed shape
by the time that room is granted, the work is done again.

| Final form, four runs each | `bulk` | `many` | `many`'s CPU, ms a step |
|---|---|---|--:|
| Before | 19.9, 19.9, 18.8, 20.0 | 58.1, 57.9, 56.0, 55.9 | 485 |
| Lending and checking | | median 54.5 | 491 |
| That, and encoding ahead | 22.2, 21.9, 20.6, 22.2 | 60.5, 60.1, 54.1, 55.5 | 470 |

`bulk` gains 11%. For `many`, encoding ahead only pays for the check.

## On a slower machine

`thin-section` came out 5% below the baseline, and I blamed the check on arrival. Switching the two changes off showed
that neither is the cause, and that on this machine, with a barrier, lending does pay on `many`. GB/s, as the median and
range of six alternating runs:

| | As it is | Copying | Copying, unchecked |
|---|---|---|---|
| `thin-section` | 9.03 (8.52 to 9.40) | 9.08 (8.70 to 9.30) | 9.00 (8.72 to 9.34) |
| `many` | 6.90 (6.68 to 7.06) | 6.16 (5.43 to 6.43) | 6.18 (5.50 to 6.41) |
| `ocean`, which gathers and so lends nothing | 4.40 (4.20 to 4.52) | 4.40 (4.23 to 4.49) | 4.49 (4.34 to 4.53) |

Those runs were too few. [A finer measure](memory-traffic.md#thin-section-it-was-the-check-after-all) later showed the check's cost, and some of the
variants below to be small gains.

## What else was tried on `many`

A trace of the scheduler showed 16% of the machine idle while tasks queued on other cores, and 3% idle for
want of work. A step is 22,500 packets and 3,900 context switches. Memory was not the limit: the machine
copies 101 GB/s.

| Variant | Result | Beside it |
|---|--:|--:|
| A fixed window of 8 MiB; `TCP_CORK`; socket buffers of 2 MiB; four data threads | 60.1; 60.4; 62.0; 62.3 | 61.7 |
| Producers at nice 10; a short time slice for consumers | 58.8; 60.4 | 61.7 |
| All of the above at once | 63.8 | 61.7 |
| Nodes in the ranks' scheduling group | 63.1 | 63.3 |
| Idle-priority spinners, so that no core halts | 38.4 | 55 to 63 |
| Pinning producers to cores; pinning everything | 57.2; 52.1 | 55.3 |
| Gateways that let 4, 8 or 12 puts go at a time | 50.2, 56.5, 56.6 | 55 to 63 |
| A queue limit of 4; no parity; fragments of 256 KiB | 59.5; 61.7; 61.9 | 61.7 |
| No parity and one fragment a put: a bound, not a design | 67.2 | 61.7 |

On 16 and 8 cores it ran at 34.8 and 19.1, with the same CPU time a step. Valkey with a replica ran at 29.6, so
the target was 74. Even the last row, which protects nothing, falls short of that. What is left is two hops
of loopback TCP, and waking 256 processes on 32 virtual cores.

The switches for pipes are in [alternatives/cost-per-byte](alternatives/cost-per-byte/kept-and-larger-pipes.patch).

# Giving the arrays back early

**Problem.** Models update their fields in place, so a non-blocking put was of no use to them. Packing alone held the model for 0.44 of the time of noise, and the aim was 0.125, with a buffer of 0.55 of the arrays' size.

**Choice.** A put first packs all its data fragments into a buffer, and every try is sent from those. [The manual](../docs/early-puts.md) has the calls.

## Figures

A release build on 32 EPYC cores that ran nothing else. 16 ranks of one host put 772 MB of float32 fields to ten nodes over 12.5 Gbit/s, and overwrote their arrays once all were free. Every value was checked.
Each figure is a median of three medians of three steps.

| Seconds | Three runs | Over noise |
|---|---|---|
| Noise, in a blocking put | 0.577, 0.577, 0.573 | 1 |
| With land, and a buffer of 0.55 | 0.061, 0.057, 0.057 | 0.100 |
| Open sea, and a buffer of 0.75 | 0.066, 0.066, 0.069 | 0.115 |

By [links.py](trials/packing/links.py), the put is saved after 0.28 s, where a blocking one takes about 0.25. Four ranks on 25 Gbit/s are free after 0.09 s and saved after 0.21, against 0.13 for a blocking put.

The limit is the codec, at 2.7 GB/s for a core that runs alone. That would be 18 ms for a rank's 48 MB, so the copy is three times off it. Each byte is also gathered and checksummed twice, the buffer's pages are fresh,
and early ranks already send while late ones pack. The shares of those were not profiled.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Pack, and then send (chosen) | The model has all the cores until it is free. The link idles meanwhile, which is what delays the acknowledgement |
| Send while packing | It would save sooner and free later, and sending threads would share the buffer with packing ones |
| A ring, in which stored fragments make room | Too small a buffer would then help in proportion. But a restarted node or a narrower stripe sends everything again, and those bytes would be gone. One fault would cost the step |
| Pack inside `StartPut` | Simplest, but it could not be interrupted, and a put with no declaration does not yet know its arrays' order or precision |
| Keep the buffer from step to step | It would spare the page faults, and keep half a step from the model for good |

The copy is cut as the put would be striped at that moment. After a fault has changed that, fragments are unpacked and made again. A block that then fails its checksum fails the put before its commit.

The copying runs on the client's loop, in spells of 1 MiB, before the put has its turn or its room. While the caller waits, up to three more threads join each spell of 8 MiB a thread. They end with the spell, so cancelling needs nothing new.
Their gain by itself was not measured.

## Retrying

A caller that has overwritten its arrays cannot repeat a put that timed out, so the call keeps its buffer and can be retried.

The first form of that lost data. A seal is refused once if an earlier put of its step has failed, and the caller is then taken to know. But a retry hid that refusal, and sealed the step with a hole.
The simulator, whose ranks spoil their arrays the moment they are free, failed 15 of 1,000 seeds. A seal with a buffer is now refused until the earlier put has succeeded, and none fails.

A close had a like gap in C, C++ and Fortran. A model that has its arrays back has no other cause to wait for its last put. The close queued behind that, the put timed out for want of room, and the close succeeded.
The stream then ended a step early, and the closed writer could not retry. A writer now refuses to end while a buffer has the only copy of a put whose end nobody has seen. Python's `close` already reported such a put.

## ADIOS2

A block's place in the put, and its precision, are known only in `EndStep`. So each block is packed by itself in `Put`, with its extremes taken then, and `EndStep` unpacks it fragment by fragment. Where the link is the limit, it is packed a second time.
Reusing the packed blocks would save only the second packing, because a put's digest is of raw bytes at their offsets in it.

At first every large block was packed, on any link. On loopback that more than doubled a rank's work. [adios_cpu.cpp](trials/packing/adios_cpu.cpp) puts 32 arrays of 1 MiB a step to four nodes, through a release build of the engine.
These are the rank's core-seconds for a GB, as medians of three runs of eight steps, on a busy machine.

| On loopback | Packed copy | Plain copy | First step, packed | First step, plain |
|---|---|---|---|---|
| An ocean temperature | 2.2 (1.8 to 2.5) | 0.8 (0.7 to 1.3) | 2.0 | 1.4 |
| Noise | 1.6 (1.5 to 1.6) | 0.7 (0.6 to 0.7) | 1.5 | 1.3 |

To keep the same fragments unpacked still cost 1.2, probably for their fresh pages and checksums. So the plain copy is one on the heap.

The copy is now packed only if over three quarters of the writer's last put went packed for its link's sake. That reuses the choice of [packing.md](packing.md), and covers loopback, noise and fast links alike.
The first step has nothing to go by. A plain copy there would set the rank's peak memory, and leave later packing nothing to save. So it is packed if any node is on another host, which costs noise and fast links one slower step.
On 1 Gbit/s the temperature stayed packed in all eight steps, with a peak of 48 to 53 MiB against 64, and noise was plain from the second.

## Fortran

gfortran 12 passed a handle by address in the second of two calls to a procedure that is declared with an abstract interface and `bind(c)`. There is now one call.

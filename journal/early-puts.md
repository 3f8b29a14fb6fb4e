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

## ADIOS2

A block's place in the put, and its precision, are known only in `EndStep`. So each block is packed by itself in `Put`, with its extremes taken then, and `EndStep` unpacks it fragment by fragment. Where the link is the limit, it is packed a second time.
By the codec's speeds that adds about 0.7 core-seconds for each GB, to save about half of a rank's copy. **It was not timed,** and where the link is not the limit it probably lengthens the stall. `SLUICE_PACKING=off` or `DeferredPuts=Borrow` avoids it.
Reusing the packed blocks would save only the second packing, because a put's digest is of raw bytes at their offsets in it.

## Fortran

gfortran 12 passed a handle by address in the second of two calls to a procedure that is declared with an abstract interface and `bind(c)`. There is now one call.

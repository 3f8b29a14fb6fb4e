# Less precision

**Problem.** Lossless packing stops at about 1.8 times in open sea, because the low bits of a field are noise. Users who do not need those bits had to round, or cast
to float32, into a copy of their own, and nothing told a reader that they had. [The manual](../docs/precision.md) has the rules.

## Where values are rounded

| Option, judged on paper | Verdict |
|---|---|
| In the codec | No. The client decides by itself whether to pack, so values would depend on the network |
| In a copy, before the put | No. That is the full-size copy that users have today |
| Where a put's bytes are gathered from the caller's memory | Chosen. Boxes, lists, tiny puts and shared arrays all pass through `PutJob::Part::Gather` |

So the digest is of the rounded bytes, and a repeat needs no further rule. The codec knows nothing of rounding: it finds the low bits that are 0.
Rounding twice changes nothing, which an import relies on. Arrays lie end to end with no alignment, so a fragment can end inside an element, which is then converted twice.

## Which values stay

A value that would round to infinity, or to a fill value, could be rounded the other way. That doubles the bound. Leaving it as it is keeps one bound for all values, and so do
subnormal numbers that stay. The price is that one such value gives its block of 64 KiB all of its low bits back, unless the codec takes it for a fill value.

The fill value alone is not enough. Many models mark land by a CF attribute, and an ADIOS2 program has no other way. Rounded to 12 bits, 1e20 would no longer be masked by xarray.

## float64 and float32

| Option, judged on paper | Verdict |
|---|---|
| A float64 array with a second, stored type | No. Every size in the ledger, the read plans and the exports would have to choose between two types |
| Only `keep_bits=23` | It packs as small, but the step reserves twice the room, and a put that is not packed sends twice the bytes |
| Convert whenever the types differ | No. A wrong kind in a call is a mistake that 0.3.0 reports |
| The declared type is the stored one, and a flag lets memory be of the other | Chosen. Nodes need not know of it, and it serves readers too |

A fill value of 1e20 is another number in each type. If whatever rounds to the float32 counted as land, a true value could vanish; with a fill value of 0, every tiny one would. If only
the exact number did, a model's land would become 1.0000001e20 and be averaged. So the float64 with the same shortest digits counts too.

A finite float64 beyond float32's range first became the largest float32, in silence. That broke the promise of a bounded error, and hid a model that had blown up. Infinity, which a cast gives, has no bound either.
So the call now fails. Looking for such values beforehand would cost a pass over the model's memory. They already take the conversion's slow path, which notes them, and the put asks before it commits.

Two marks came out wrong at first. A fill value of `tiny(1d0)` narrowed to 0, so every float32 zero that was put became land. And a float32 fill value hid the float64 `_FillValue` beside it from a get.

Conversions use integers. The client's threads inherit the model's floating-point mode, and models are built to trap on overflow, or to flush subnormal numbers to zero.

A converting get reads 16 MiB, converts it, and reads on. Converting as fragments arrive would overlap the two, but an element can lie on two nodes, and lists are shuffled in place after they land.

## Speed

On one core, in cache, rounding takes in 13 GB/s, or 9 with a fill value other than 0. Narrowing with a fill value went from 2.8 GB/s to 5.7 once usual values took a vectorised path. Widening has none, and takes in 2 to 3.

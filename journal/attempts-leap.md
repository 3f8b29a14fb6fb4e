# Attempts leap

## The problem

A library's writer carries an era, so a salvage fences it. A script carries only the number that `sluice rewind` printed. When the ledger
went on from a copy that lacked a rewind, the next rewind printed that number again, and
[two scripts wrote to one attempt](bugs/cut_off_script_writes_to_new_attempt.md).

## Options

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Leap at the salvage, as indices do | A change of attempt means a rewind to every rule that compares two. Each reader would hear of a rewind that discards nothing |
| Push thousands of empty rewinds | A stream remembers 256, so the true ones would be merged away |
| Put the era into the printed number | The C interface has 32 bits for it, and scripts and exports store it |
| Leap at the next rewind, whoever asks | The first design. But the netCDF layer and the ADIOS2 plugin agree among their ranks on the next number before they rewind |
| Leap at the next rewind whose caller takes the answer | Chosen |

## The design

Wherever the ledger notes that it may have lost a stream's groups, it notes that it may lack later attempts. That covers an accepted loss,
`--gone`, folders that were put back, and the first rewind of a stream that may have been lost whole. The next rewind by the command, a
client or a restore then leaps. A connector's rewind adds one, and leaves the leap for the next.

Each past rewind has the count of numbers that it passed over. Many places had each done their own arithmetic between attempts and places in that
list, and now ask `core/streams/attempts.h`. A number that was passed over counts as ended by the rewind that leapt, so the old script
gets `rewound`. The client used to add one to the attempt that it had ended. It is now told the one that it began, also when it repeats the call.

The leap is 10,000 and a share of as many again that depends on the era. With a fixed leap, a stream that is lost twice would get the same
number twice. There is room for about a thousand leaps, after which rewinds add one.

## Readers

A reader adds one to its epoch for each rewind that it hears of. With the first form of the leap it was therefore told of that rewind once for each number
that was passed over, so the leap lay unused for a while. Now a gateway answers an open from such a number with no step, which is no news, and the reader
asks which attempt began. Its confirmation counts for that attempt too. Putting the attempt into the error was rejected, since every error would carry the field.

## What is left

A reader that has not heard of a leap, nor of the 256 rewinds after it, is told once for each number.

An old script can still meet its number again if a connector makes the first rewind of that stream, or if the stream was lost whole and is
written from its first step before it is rewound.

# Files under `put` and `get`

**Problem.** `put` and `get` could exit with 0 and wrong bytes, when a file changed or an output was unusual.

**Choice.** `put` seals only after it has checked that its files are unchanged. `get` checks its outputs before it writes any.

Found by following the manual on a five-node cluster, with inputs and outputs that misbehave.

## A file that changes during its put

`put` maps its files. A process rewrote a 30 MiB file during three puts of it. All exited with 0. After one node was killed, one of
the three steps read back differently than before, again with exit code 0. The likely cause is that parity was computed from other
bytes than the checksums were. A file cut from 3,000 bytes to 1 while the put waited was sealed as 1 byte and 2,999 zeros. One that
was emptied killed the command with `SIGBUS`. The libraries forbid changing a put's memory, but a script cannot see the mapping.

| Option | Verdict |
|---|---|
| Copy each file first, as for a pipe | Not built. It needs memory of the file's size |
| Compare size and time after the put | Not built. A reader may have the step by then |
| Put without sealing, compare, then seal | Kept. It costs one more commit, and only for files: 0.7 ms more for a put of 5 bytes (10.5, 10.5, 10.7 ms before; 11.2, 11.3, 11.5 after; means of 40 commands) |

It does not see a write that leaves the size and the time as they were, as one through a mapping may.

## Outputs

| Case | What happened | Now |
|---|---|---|
| `-o a -o a` | The first part was lost, with exit code 0 | Wrong usage |
| `-o /dev/fd/3 3>>log` | The log was replaced | Appended |
| An existing file of mode 600 | It became 644 | Kept |
| A second name that is too long | The first file was created, with exit code 1 | Refused at the start |
| `-o a -o - >&-` | `a` held both outputs, with exit code 0 | Fails |
| `put - <&-` | An empty put was sealed | Fails |
| `ulimit -f` | Killed, leaving a draft | Fails, and cleans up |

## Figures

Bytes in memory and on flash agreed with the steps' sizes and with `du`, through a spill, a restart and a drain. The number of lost
producers stopped at 16, in the text and in the metric, because it was the length of the list. `freed_steps` counts discarded steps
too, which the manual now says.

## Changes that `put` missed

`put` compared a file's size and time of modification, by its name, and passed a file whose name was gone. So it sealed one that was
rewritten with that time set back, and one that was rewritten and then renamed. It now compares the time of the last change, which cannot
be set, and refuses a file that has lost its name. Keeping each file open would tell a harmless rename from a rewrite, but would limit a
put to as many files as there are descriptors. A rewrite of the same size within one tick of the file's last change is still not seen.

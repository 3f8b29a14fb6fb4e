# Fuzzing

## The problem

The simulator and the cluster tests send only what our own code produces. Yet every node applies
every command, so one command that crashes the ledger crashes all nodes, and again when they replay
the log. A plan from a node decides which memory a client touches, and recovery reads whatever a
crash left.

## Choices

**libFuzzer, in process, under ASan and UBSan.** It needs clang 22, since clang 14 cannot compile
the code. The fake network and disk let the handshake and the data port run with no sockets.
`make fuzz` runs all targets. `build-fuzz/bin/sluice_fuzz --TARGET FILE` repeats one input.

**Change fields, not only bytes.** The encoding has no tags and must be consumed exactly, so I
expected most changes of bytes to stop at the decoder. `tests/fuzz/mutate.h` walks any message as
the codec does and changes one field. A quarter of mutations are still of bytes. I did not compare
this with bytes alone.

**The harness supplies checksums and digests**, which no fuzzer can guess: record headers and log
records are sealed after mutation, and an empty digest stands for the right one.

**The corpus is code.** `Abort`, `CloseStream` and `Adopt` gained fields within minutes of the
first run. Saved bytes would have stopped decoding, and still passed. Each run builds its seeds
afresh, and the replay test demands that sound ones are accepted, which is how the stale `Abort` was
noticed. A finding is kept as a reduced input in the same code.

**Targets check more than crashes.** A second ledger, restored from snapshots along the way, must
give the same outcomes and end in the same state. Whatever recovery keeps must be readable. Every
read in a plan must lie inside its put. An address must read back as it was written.

## What it found

| Target | After | Defect | Fix |
|---|---|---|---|
| `recovery` | 4,000 runs | A flash record flagged as scattered was recovered, but no read accepted it | Recovery skips it |
| `quantity` | 8,000 runs | `[fe%1%i]:18` was accepted, and written back without brackets in a form that is refused | Brackets allow IPv6 characters only around an IPv6 address |
| `plan` | 78,000 runs | An offset near 2^64 wrapped past the check that a read is inside its put | Bounds are checked before the sums. Reading that code showed that `Holes` checked nothing; it now shares the check |
| `ledger` | 270,000 runs | A node that joined with nearly 2^64 bytes of memory had negative room, and admission divided by zero | The join is refused |

Plans were first one kind among the replies, where the same defect took 253,000 runs. That is why
they have a target of their own.

It missed one in those 270,000 runs. A put could carry other boxes under a digest that the tiling
still remembered, and so skip validation. That needs a 128-bit value to be copied, and an abort at
the right moment. It was found by reading and is fixed; a script for it is now in the corpus.

## Runs with no finding

After the fixes, one core each on a heavily loaded machine. Edges are libFuzzer's count, and include
library templates and the harness.

| Target | Input | Seconds | Runs | Edges |
|---|---|---|---|---|
| `ledger` | Commands, opens, locates and restores, on five founded nodes | 3 x 270 | 474,000 | over 7,400 |
| `control` | A control message, decoded and encoded again | 120 | 5,873,000 | 1,814 |
| `reply` | A gateway's reply, as a client uses it | 120 | 993,000 | 1,938 |
| `plan` | A plan, followed into the caller's memory | 120 | 2,823,000 | 986 |
| `handshake` | A stranger's frames, to either side | 120 | 1,983,000 | 1,221 |
| `data` | Requests for fragments in memory, scattered and on flash | 120 | 137,000 | 3,733 |
| `recovery` | Overwrites of an arena and a segment | 120 | 156,000 | 3,508 |
| `log` | The ledger's log file | 120 | 1,678,000 | 1,162 |
| `workload` | A workload file | 120 | 882,000 | 2,313 |
| `cluster` | `cluster.json` | 120 | 229,000 | 1,792 |
| `quantity` | Sizes, rates, durations and addresses | 120 | 165,000 | 649 |

These are short runs. The ledger's one finding came late, so it deserves hours.

## After the varint decoder changed

Each target ran for 90 s on one core. The eight that read binary input found nothing: `control` made 4,381,000 runs,
`plan` 2,764,000, `handshake` 1,924,000, `log` 1,580,000, `reply` 1,269,000, `recovery` 195,000, `data` 193,000 and
`ledger` 157,000. Nor did `cluster` and `quantity`.

`workload` failed after 822,000 runs, for another reason. An event that names an unknown group is refused with a list of
the groups, and that list was not escaped. The command escapes the message again, so no terminal saw it. It is fixed,
and such a workload is in the corpus.

## Between nodes

Four targets were added for 0.3.0. All sixteen then ran for 200 s each, on one core of a loaded machine, and **found nothing**.

| Target | Input | What must hold | Runs | Edges |
|---|---|---|---|---|
| `peer` | Every kind of message between nodes, sent to three running nodes of the simulator | No node crashes | 15,000 | 9,286 |
| `consensus` | Raft's and refounding's messages to one member, with ticks between | Entries are applied in order, and the log loads afterwards | 176,000 | 2,400 |
| `snapshot` | A snapshot's bytes | One that does not decode leaves the ledger as it was. Any other is encoded and decoded alike | 579,000 | 4,805 |
| `frame` | Bytes on a real socket, in any pieces, with any landing for the bodies | The frames are those of a plain reading of the whole | 66,000 | 697 |

`peer` founds a cluster for each input, so it makes only 74 runs a second, and its cluster holds no steps. libraft is not instrumented.
`ledger` made 76,000 runs, over 12,572 edges.

## Not covered

- The meaning of a snapshot. `Restore` checks its shape and trusts the rest. It comes only from
  a checksummed log or from a peer that holds the key.
- The snapshots of earlier releases.
- The gateway's coroutines. The `ledger` target calls the checks that they call.

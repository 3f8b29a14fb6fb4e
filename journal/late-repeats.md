# Commands that arrive late

**Problem.** A command can reach the log long after its caller has had another answer.

**Choice.** The client looks first, and the command names the state that it saw.

A gateway that was paused, or whose batch was delayed, can put a command in the log long after its caller has had an
answer from another gateway. Commands that succeed were written to be harmless twice. Reading them again showed four
that were not safe after a *refusal* or an undoing: `Retire`, `Drain`, `Remove`, and a `Pin` after its `Unpin`. No run had
shown it, and none of the options below was timed.

| Option | Verdict |
|---|---|
| The gateway checks the command, and logs only valid ones | No. One gateway can pass it, and a second refuse it later |
| The gateway names the state that it expects | No. A paused gateway reads the request when it wakes, and names the state of that moment |
| **The client looks first, and the command names what it saw** | `Retire` names a log index. `Drain` and `Remove` name the map's version, since they are judged by all the nodes. If that is outdated, the client looks again |
| For pins, one index of the last unpin in each buffer | No. Readers that keep unpinning could starve another's pin |
| **One such index for each consumer** | An entry for each consumer that has unpinned, until the step is freed |

One case is left. A paused gateway that reads an old open, and answers it before it sees the connection close, leaves a
pin until that consumer releases the step. That delays eviction and changes no answer.

`tests/unit/core/late_repeats_test.cpp` has a test for each command.

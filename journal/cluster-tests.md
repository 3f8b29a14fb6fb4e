# Testing on real processes without timing assumptions

**Problem.** Tests on real processes must pass on slow and loaded machines, and still catch a wrong answer.

**Choice.** They ask the cluster for its state instead of waiting for a timeout, and repeat a call only after silence.

The tests in `tests/cluster` have to show that something does not happen (a step does not open, a put is refused) and
still pass on two cores and under sanitizers. A short timeout cannot tell "refused" from "not answered yet".

## What they do instead

- **Fill by asking.** `FillUp` declares a step and reads from the status whether it got room. It does not wait for a
  put to time out. Without flash the answer is exact, because admission happens as the declaration is applied.
- **Ask again only for silence.** `Impatiently` gives a call 300 ms and repeats it only on `unavailable`. Any other
  answer is judged, so a wrong success is never retried away.
- **No retries in background traffic.** Fault tests run a model and an analysis that never repeat a call, so any error
  that the client lets through fails the test.
- **Dying ranks are processes** that play a short script and send themselves SIGKILL or SIGSTOP at an exact point.

The first 163 tests took 43 s with `ctest -j32` on a shared 32-core machine at a load of about 90, and 203 s on two cores.

## What they found

Of the first 161, two failed through faults in the system, and five through mistakes in the tests.

| Fault | Cause |
|---|---|
| `Next` skipped a step for good | A finished `StartNext` that was destroyed without `Wait` had already marked its step as opened |
| Five nodes with two removed never counted as protected again | A removed voter's seat was kept like a dead one's, in case it came back |

Reading the admission rules then suggested that a stream's oldest step, which is exempt from the ledger's budget so that
it cannot deadlock, was a way past `--memory`. It was: 200,000 boxes in one step took 64 MiB nodes to 81 MiB, and
declarations on as many streams as were accepted took them to 78 MiB. A step now has a limit of its own, which depends on
no other step, so a late producer is still never refused because of a backlog.

Under ThreadSanitizer the producers were slow enough that each 512 KiB step went to flash by itself, and files averaged
400 KiB. The store waits only 20 ms for company, so the leader now lets small steps gather while nobody waits for room.

Compiling the tests found one more: GCC 12 crashes on `std::vector<Source>{{...}}` unless something has already used
`Piece`'s default initializers. `= {}` and an explicit constructor call did not help; a `sizeof(Source{})` in the header does.

## One failure that left no name

One `make test` of 947 tests had a single failure, and only the end of its log was kept. `.ci/run` now repeats failures there. The same
commit passed under both sanitizers, and in about 30 more runs of the suite or of its tests with real processes, some beside a full
disk queue or on four cores. **Which test failed is not known.** Repeating found nothing. Changing the conditions found these:

| Condition | Finding | At fault | Change |
|---|---|---|---|
| A node's exit delayed by 10 or 50 ms | `drain` returned while the process still ran: 5 of 128 runs. The node let go of its folder before it exited | Product | It keeps the claim until it exits: 0 of 384 |
| `drain` and `up` at once, looped | `drain` claimed the folder of a node that `up` had just started, and the node died: 2 of 322, or 43 of 242 with delays | Product | `drain` leaves the folder alone while another command has the turn. Waiting for the turn was built first: it overran `--wait`, and could then delete a new member's files |
| Ctrl-C while `bench` waits 110 ms for its first status | It said "cancelled" for "interrupted": 5 of 5 | Product | It looks for the signal first |
| Reading peaks, and not only passes | Nodes came within 1.1 MiB of their limit | Product | [Repair has a share](ledger-memory.md#repair-had-no-share) |
| Every process frozen for 0.2 to 1.5 s | Python tests with short timeouts got `unavailable` for `not_yet`, which is right when no answer comes | Tests | None. Asking again was built, and taken out: it hid a planted bug, and one second try would hide a bug in the first call |
| Random delays under 280 ms | A paused `drain` already held the answer that its node had left: 13 of 153 | Test | Waiting for one more status left 1 of 175, since another node may answer that one first. All nodes are now killed while it is paused, so no call of it survives |
| Reading | Tests chose a port on a shared address and bound it later | Tests | Each test has loopback addresses of its own |
| `ulimit -n 1024` | A Python test leaked descriptors, doubling them at each call | Test | It copies only sockets |
| `umask 077` | Another user could not run what the install tests had built | Test | They set their own |

The first guess was a disk still writing back the fresh build, and the second a property test's random seed. Neither showed anything.

## A hang that left no name

The command-line tests once hung for eight minutes. It did not happen again, and **its cause is not known.** Reading found two waits
with no end, and both now have one.

| Wait | Change |
|---|---|
| `up`, `add` and `down` waited for a folder's turn for as long as another process held it | They give up at `--wait`, with exit code 75 |
| A signal that came between a look at the flag and a blocking call, such as a write to a full pipe, was never acted on | From the first signal on, a timer breaks off every blocked call |

A test's child that has not ended after 450 s is now killed, and the failure gives its command line and where each thread waits.

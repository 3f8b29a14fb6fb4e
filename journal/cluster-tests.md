# Testing on real processes without timing assumptions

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

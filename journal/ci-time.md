# Keeping CI within its time

**Problem.** `.ci/run` took 63 minutes on 32 cores: about 20 for the plain build and tests, 5 for the linters, 13 under AddressSanitizer and
25 under ThreadSanitizer. Every test ran nine at a time, since some start a whole cluster and have limits in real time.

**Choice.** The 979 of 2,060 tests that have one thread and a simulated clock run first, on all cores. ThreadSanitizer neither builds nor runs them.

| Change | Why nothing is lost | What it saves |
|---|---|---|
| No simulated tests or replays of the fuzzers' inputs under ThreadSanitizer | A race takes two threads. Each GoogleTest among them passes with `pthread_create` and `fork` replaced by `abort`, and the simulator forks only to run a seed | About 100 files and 2,000 of a build's 6,350 CPU seconds at `-O1`, and tests that take 310 CPU seconds without a sanitizer |
| Elsewhere they run on every core, before the others | Load cannot change simulated time, and they no longer share the machine with tests in real time | Their 520 CPU seconds are spread over 32 cores, not 9. The longest takes 58 s |
| The installation and Slurm tests start before the 263 of reported bugs | The same tests, as many at once | They no longer run alone at the end |

The CPU times are from a loaded machine. They suggest about 48 minutes in all, which is an estimate and not a run.

| Option | Why not |
|---|---|
| More tests on real processes at once, or builds and linters beside them | They sleep most of the time, so it would save over 10 minutes. But one limit that is missed under load refuses a sound change |
| Real clusters under only one sanitizer | They are the only tests with the daemon's threads, and the only ones with its sockets and mapped files |

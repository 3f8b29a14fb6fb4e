# Keeping CI within its time

**Problem.** `.ci/run` took 46 minutes on 32 cores, and must take under 25 from a fresh clone, checking no less. Its five stages ran in turn. Each of three builds
compiled the same headers some 600 times, and real tests ran nine at a time, though they mostly sleep. An earlier change had brought it down from 63 minutes,
by leaving the tests that have one thread out of ThreadSanitizer's build.

All figures here are from a machine that other work kept at a load of 15 to 125. CPU seconds vary by about 10% there, and wall seconds by far more.

## Compiling

CPU seconds of GCC 12 at `-O3`, for four batches of files. Each column adds one change to the one before it.

| Files | Each alone | In one batch | spdlog compiled | fmt compiled | Not taken: `-O1` |
|---|---|---|---|---|---|
| 6 of `node/health` | 39 | 21 | 13 | 11 | 9 |
| 8 of `core/steps` | 44 | 17 | 17 | 15 | 12 |
| 8 staged tests | 178 | 40 | 32 | 27 | 23 |
| 2 cluster tests | 20 | 14 | 14 | 9 | 6 |

The first column is from a later measurement, without the assembler, in which the batches took 17, 16, 44 and 11.

| Other change | Gain by itself |
|---|---|
| The golden test fills its examples in place. It had built a `std::vector` of every part of the ledger, and copied each, which made 102,000 symbols | Its batch fell from 151 s to 47, and from 315 s and 4.8 GiB to 100 s and 2.2 GiB under AddressSanitizer. The golden files are the same |
| Layers do not wait for those that they link. pip builds with make, where a layer of one or two batches left the other cores idle | `python.install` fell from 90 s to 56 |

| Option | Why not |
|---|---|
| A precompiled header of the standard library, Boost, fmt and GoogleTest | After batching it gains nothing: the four batches took 64 s with it and 63 without, and it takes 7 to 12 s to make for each set of flags |
| Tests at `-O1` | It saves a fifth of their time, but the linker would take their copies of the product's templates, so the shipped ones would be tested less |
| The golden test alone, at `-O0` | 204 s for 304 under AddressSanitizer. The first guess, that the codec made it slow, was wrong: that had under a tenth of the symbols |
| The codec instantiated once for each message | Not tried. Eight batches each encode `ControlMessage` and `Batch`, and four decode `Reply`. The estimate is 5% of a build |

Compiled fmt and spdlog are not instrumented by the sanitizers. Sluice's own formatters and its log sink still are.

## Linting

clang-tidy sees each file alone, since some checks and the analyser look only at the main file. A typical file takes 7 to 14 s, of which 5 or 6 are parsing, 2 to 5 the analyser,
and 1 or 2 all other checks. The costliest of those are `readability-function-size` and `readability-identifier-naming`, at 0.6 to 1 s and 0.3 s. A precompiled header saved
9% and 26% on two files, but needs a copy for each set of flags. Compiled fmt saved 0 to 10%. So nothing was changed, and lint fills the cores that the tests leave idle.

## The schedule

| Change | Why |
|---|---|
| Three tests at once for every four cores, simulated and real in one pool | The real tests took 263 s at 24 at once, for 600 s at nine. Two cores still run one at a time |
| The longest start first, by [a list](../tests/order/order.cmake) and a cost for each folder | A fresh clone has no timings. `VanishedMachine.CostsLittleAmong1000` takes 107 s, which is then hidden, so it was left whole |
| The sanitizers' builds run from the start at niceness 10, and lint at 19 once the plain build is done | They fill the ends of builds, and the time that tests sleep. With as many compilers as cores for both builds, the machine's memory in use reached 97 GiB, so the sanitizers get half |
| A run of the history checker counts as 3 cores, 6 under AddressSanitizer and 10 under ThreadSanitizer | There one run was measured at 13. With all eight at once, at a load of 90, three broke rules of timing. With two at once, all passed at a load of 60 to 100 |
| `demo` keeps the configuration that it finds, and lint has a folder of its own | Both had changed `build` under the tests |

One test depended on time. `ParallelPathTest.APutHasTheSameBytesAndDigestOnAnyNumberOfThreads` wanted a receipt from each of five nodes, but a put moves fragments away from a node
that answers late. It now wants exactly one receipt for each node of the placement. The one failure of `history.disasters` was [a bug](bugs/goodbye_overruns_wait.md).

Real clusters still run under both sanitizers. They are the only tests with the daemon's threads, and the only ones with its sockets and mapped files.

## Each stage

Two whole runs in fresh clones took 25 min 19 s and 26 min 11 s, so the 25 minutes are just missed. Neither had the machine to itself: the first shared it with other builds and tests, and its last
7 minutes were the second's first. This is the second, at 2c8385f, which passed. Debian's packages were there already. CPU seconds leave out nodes that `sluice up` detaches.

| Stage | Began at second | Wall s | CPU s |
|---|---|---|---|
| Set-up | 0 | 8 | 7 |
| `compile` | 9 | 190 | 2,635 |
| `compile-asan`, beside the others | 9 | 703 | 3,988 |
| `test` | 199 | 457 | 5,163 |
| `lint`, beside the others | 199 | 501 | 3,841 |
| `demo` | 656 | 6 | 3 |
| `compile-tsan`, beside the others | 712 | 127 | 1,238 |
| `test-asan` | 839 | 446 | 7,617 |
| `test-tsan` | 1,286 | 285 | 3,976 |

That is about 28,500 CPU seconds, or 15 minutes of 32 cores. From that sum the guess had been 18 minutes, which was too low. The sanitizers' tests waited 3 minutes for their builds, two of them for
ThreadSanitizer's, which AddressSanitizer's tests do not need. Letting those start earlier is the next thing to try.

## After 0.4.0

A run had grown to 31 minutes, and the suite then gained some 350 tests on real processes. The 908 tests in `tests/bugs` take 12,300 s in all, but only 4,200 CPU seconds. In one pool with the others they would hold
its 24 places for over 8 minutes, before the sanitizers' tests could begin.

They now have a CTest of their own, with a place for every two cores, beside all the other stages. It took 821 s, and ended before the other tests of the plain build did. The three that need a quiet machine run when all else has ended.
That was at a load average of 100 to 130, so a whole run on a quiet machine has not been timed yet.

| Option | Why not |
|---|---|
| More places in the one pool | The history checker and the cluster's tests would get them too, and they are not idle |
| A stage of their own, before or after the others | By arithmetic it saves half as much, and it adds a tail |

### Earlier releases

Some tests run the four earlier releases. Building their programs takes 6,900 CPU seconds without optimisation, or under 4 minutes of 32 cores. They never change, so they are kept in the user's cache, and only a new machine pays.
Only the bugs' tests wait for them. CPU seconds for three files of 0.2.0:

| `-O0`, as chosen | `-O1` | With fmt and spdlog compiled | And a precompiled header |
|---|---|---|---|
| 26 | 27 | 23 | 26 |

I had expected the header to halve the time. The tenth that compiled libraries save was not worth overriding an old release's build.

## In 0.6.0

On a slower kind of machine a run took 50 minutes, and AddressSanitizer's tests 39,000 of its 88,000 CPU seconds. The simulated tests take about 2,900 s in the plain build on a busy machine, and about two thirds of that is in further seeds of one test, or in a few tests of many nodes.
So AddressSanitizer now runs only seeds 0 and 1 of each, and not those few. The `Makefile` names them. Every test still runs in the plain build, but a dangling reference that only a later seed reaches would now be missed. Before a release, run `ctest --test-dir build-asan` whole.

A run at c6ac4820 then took 34 min 43 s in a fresh clone, with the packages and the earlier releases already there. AddressSanitizer's tests took 25,000 CPU seconds, where I had expected 12,000, so they are still the largest stage.
That machine also compiled a quarter faster than the one of the 50 minutes, so not all of the gain is from the cut.

Two tests had failed once each, and neither was only the test's fault:

- `discard-on-exit` let go of an arena as soon as a mount covered `/dev/shm`, which frees it if its node has died. The test passed while the next job looked within 200 ms. It now waits a second, and fails on the old code.
- ThreadSanitizer reported a race in a test that makes many clients at once. The report was not kept. It does not see `shmdt`, so it takes the next segment at that address for the last one, and eight threads that attach and detach gave such a report at once.
  `munmap` alone did not end that, since it forgets only whole pages, and the segment's mark is in the last. That this was the same report is inferred.

With the tests of `convert`, recovery and Arm, a run at 1df479b5 took 38 min 30 s, which misses the aim of 35. The longest chain is the build under AddressSanitizer, 20 minutes at a low priority, and then the two sanitizers' tests.

The CPU seconds given above for AddressSanitizer's tests are wrong: 27,000 in 619 s would need 44 cores. The shell's `time` also counted the background stages that ended meanwhile. Those tests take 7,300 s in all,
which is 5 minutes of 24 places, and the stage took 10 because four tests of 3 to 4 minutes started almost last. They now start first. The seeds that the stage leaves out take another 7,200 s.

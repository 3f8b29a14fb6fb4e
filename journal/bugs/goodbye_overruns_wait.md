# goodbye_overruns_wait

**Found by** `history.disasters`, which failed once under ThreadSanitizer.

**How it showed.** A scripted `next --wait=0.5` printed the right step, and ended 3.2 s after its timeout. The checker allows 3 s. The machine had logged six
short stalls nearby, and the `put` before it had taken 3.9 s, so the first guess was a starved process.

**Cause.** Two delays add up, and neither is load. The failed run's record was not kept, so it is these that are proven, and not that they met in that run.

| Delay | Proof |
|---|---|
| After its answer, `next` waited up to 3 s for its pin to be given up, whatever `--wait` was. A disaster that strikes between the two makes it wait all of that. `get`, `put` and the news of a rewind did the same | A full pipe holds the command at its output, and all nodes are paused. Release 0.3.0 then ends 3.3 s after its output, with `--wait` long over |
| ThreadSanitizer sleeps for 1 s at exit if a second thread lives, and the command's clock has one | A program that only detaches a thread takes 1.02 s. The script's put is a `declare` and a command for each rank, which explains its seconds with no stall |

**Fix.** A goodbye gets what is left of `--wait`, but at least 1 s and at most 3 s. The script turns the sanitizer's sleep off, so it also makes many more calls
in a run. The command's other tests keep the sleep. The checker's rule is as it was.

**Test.** `test_goodbye_overruns_wait` in tests/bugs/clients.

**Cost.** With a short `--wait` and a slow cluster, a pin or a lease lapses by itself a little more often.

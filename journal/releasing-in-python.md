# Only `release()` releases

**Choice.** A Python loop or `with` block never releases. It raises if it ends with its step neither released, kept nor unpinned.

## The problem

Up to 0.3.0 a loop released a step that had been read, and a block released any step, unless there was a sign that somebody would read it later.
Six fixes added such signs: pickling, dask's three questions, lazy datasets, and bound methods that had not been called yet. Ordinary programs still
lost data. A loop that read one value and then called `pool.submit(analyse, step)` lost 5 steps of 5. So did `continue` after a get that timed out.
[Counting references](bugs/block_frees_step_of_closure.md) had already shown that no inspection tells a finished step from one that a closure will read.

## Options

| Rule | Verdict |
|---|---|
| Add more signs | A closure calls nothing of the step, so there is none to add |
| Release when the step is garbage | The loop's variable holds it until the next step arrives, which with a queue limit of 1 is never. A task that failed drops it too |
| Release nothing, and say nothing | Every program of 0.3.0 would fill the cluster and stall its model, hours later |
| **Release nothing, and raise at the first step** | Each program needs one line, which the error names. Nothing is lost meanwhile |

These were weighed by reasoning, and only the last was built. Handing a step on needed a word of its own, since `unpin` closes the step.
`keep()` returns the step, so that it fits inside a call of `submit` or a comprehension.

Opening, reading and releasing a step of one scalar took 200, 218 and 261 µs of the reader's CPU with 0.3.0's release build, and 222, 271 and 239 µs with a development
build of this one. Those are three alternating runs of 1,000 steps on a loaded machine, so they show only that the cost is small.

## Repeating a loop

A generator that has raised is finished, so `enumerate(reader)` ended cleanly after a timeout, with 2 of 6 steps read. The iterator is now a class.

A new loop begins with what earlier loops left. Otherwise the usual retry around a loop passes over the step whose get timed out, and a new `zip` of two streams pairs different steps.

| Question | Answer | Why |
|---|---|---|
| Does it yield the old object again? | No. It puts the step back, and asks the cluster | After a rewind the old object fails at every read, and the loop would yield it for ever |
| Do kept steps come again? | Not until they are unpinned | A retry after a timeout would give the pool every running task's step twice |
| Does a step come again whose release timed out? | No. The reader repeats the release | Its results are saved, and would be counted twice |
| Does it take another thread's current step? | Not while that thread's loop exists | Threads share a reader to divide its steps. Whichever way this errs, nothing is released |
| Does `reader.next()` give a step again after its block raised? | No | A program that logs a bad step and goes on would spin, and the other languages give each step once |

A `break` cannot raise, since an iterator is not told of it. That step stays, and the next loop begins with it.

`step.release()` still does nothing after `unpin`. A body that sometimes unpins can therefore take the new line at its end. But a block that raises no longer
closes its step, and only ends the pin: an explicit release in the handler used to do nothing, in silence.

A step can now be pickled, for process pools. The copy refuses to release. It would have to act as the consumer, and could take the news of a rewind from the real one.

## What went wrong on the way

A trial looped with one thread and with four, failing, breaking, keeping and unpinning at random. No step of 600 was missed or processed twice. With a timer whose handler raises, it found two mistakes of mine:

- The table of open steps was a `WeakValueDictionary`. Its callback is Python code, and an exception there is ignored, so it could swallow Ctrl-C. Plain weak references replaced it.
- A new loop forgot a step first, and put it back second. One step in 1,500 was passed over, in a run with 1,042 signals, and stayed in the cluster. The order is now the other way round.
  `test_no_interrupt_makes_a_new_loop_pass_over_a_step` raises at each line of the package in turn, and showed it at the 24th.

## Pieces and names

Remembering used iterators missed wrappers such as progress bars, and an iterator that was used again after a success. Only sequences and mappings are taken now.
The first message told a caller who passed a bare array to write `list(pieces)`, which an existing test caught. It now names the right forms first.

## The other bindings

C and Fortran release only in their `release` calls, and seal only in a put that says so. An ADIOS2 reader releases only in `EndStep`.

An ADIOS2 writer's `Close` ends a step that was begun, so a program that fails halfway and still closes publishes half a step. For a while `Close` threw there instead.
A second reader took that back. ADIOS2's own BP5 ends the step too, and a test now compares the two, so a program that leaves out its last `EndStep` is correct. With the refusal
it lost that step for good, since the step was only in its memory, and a C or Fortran program that ignores the error code of `Close` would not even stop. A begun step
that held only attributes was dropped in silence. The failing program gets what it would get from a file, and can leave out `Close`. Refusing only steps with holes would be a guess again: land is a hole too.

## Earlier releases' examples

The examples of 0.1.0, 0.2.0 and 0.3.0 were built against an installation of this code, with `step.release()` added at the end of each Python loop and block. The hand-offs, the mesh, the grid,
Tidewater, the Slurm job and the Python of their manuals ran and gave the right answers. Without the line, `consume.py` raised at its first step and left all three in the cluster.
The test site puts the three nodes of 0.1.0's job on one host with 300 MiB of `/dev/shm`, so that job also needed `--memory-dir`, as 0.2.0's changelog says.

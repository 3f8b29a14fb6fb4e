# An archive fails for steps that it has not missed, and overlooks some that it has

**Fixed.** The tests are in `tests/bugs/archive/test_restarted_archive_calls_steps_missed.py`.

The rule that a late archive exits with 1 inferred whose a freed step had been, from where the group's progress ended. That erred both ways.

| Case | Exit code | Cause |
|---|---|---|
| `--arrays a --every 2`, started again after steps without `a` | A false 1 | It had released them itself, with no row |
| A model that names the group in some steps, after a rewind | A false 1 | The rewind moves the group's progress to a step that was never its own |
| Another program releases a step of a declared group, or one under `--arrays`, in the middle of the run | A false 0 | The progress had moved on |
| A declared group is retired between two runs | A false 0 | The same |

The nodes' [history of steps](../step-history.md) names each step's groups, so the archive now asks it about every step that did not come. The first version then failed a run that followed a mistyped `--every`, so steps that are saved beside the store do not count.
Nor do those that an earlier folder has had, as before a step that did not fit.
It goes back 1,000 steps at most, and not past a restart of all nodes, so the old inference stays beside it, but for progress that a rewind or a loss has set.

With `--arrays`, a folder that has run before takes the steps behind the group's progress for its own. So it overlooks what another program released while it was down.
To tell them apart, it would have to sync its log before each release of a step that leaves no row. That was not built. [The ledger now records it](archive_overlooks_released_steps.md).

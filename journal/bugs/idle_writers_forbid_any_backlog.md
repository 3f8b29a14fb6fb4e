# idle_writers_forbid_any_backlog

**Found by** a model, trying to break [the new rules for room](../needed-steps.md). No release had it.

**How it showed.** Twenty writers that had not put yet cut another stream's backlog to two steps, in a cluster that was nine tenths empty. So did two streams that had each begun with one large step, which is `freed_first_steps_forbid_any_backlog`.

**Cause.** Backlogs left the sum of all such guesses, which had no bound.

**Fix.** Guesses at first steps take at most half of memory, and only one step from a stream's first four. Largest steps that could not all fit anyway are bounded likewise.

**Test.** tests/bugs/room/test_idle_writers_forbid_any_backlog.py.

**Cost.** One large first step that does fit still shortens other backlogs for as long as its stream is open. A stream that will repeat that step looks the same.

# founding_anew_ignores_silent_joiner

**Found by** a model, checking its record of calls against the promises.

**How it showed.** With all founders' mounts late, consent in advance gave up every step while a node that had joined was still silent.

**Cause.** Empty nodes awaited only those that the cluster file lists.

**Fix.** They also await each node whose note beside that file shows that it joined the founding. We first left this open, since a killed job that had
added a node leaves the same note, and the next job would wait for ever. So a founder's note now names the job in which it last served, and a founder
of another job awaits no joiner. An operator's consent still gives a silent joiner up: it cannot be serving, since unlisted nodes never have most
votes.

**Test.** `test_founding_anew_ignores_silent_joiner`, and `test_a_joiner_that_is_gone_holds_nobody_up`.

**Cost.** Outside Slurm, a next job that leaves out a killed job's added node waits for an operator. The status says so.

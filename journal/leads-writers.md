# Leads on writers

What became of each suspicion about seals, runs and fill timeouts.

| Lead | Outcome | Evidence |
|---|---|---|
| Scripts of two jobs mix a step | Fixed | [Its page](bugs/scripts_of_two_jobs_mix_a_step.md) |
| Tasks of a job array mix a step | Fixed once they have met | [Its page](bugs/tasks_of_an_array_mix_a_step.md) |
| A second `mpiexec` in one job mixes a step | Fixed for MPICH | [Its page](bugs/mpiexecs_on_one_host_mix_a_step.md) |
| Copies without names are read before they meet | Open | [Its page](bugs/nameless_copies_are_read_before_they_meet.md) |
| A rank's script that is submitted again strands its step | Open | [Its page](bugs/resubmitted_script_strands_step.md) |
| A put that was refused for its run's name takes effect later | Harmless | A refused put was sent again once the step was overdue, as a paused gateway would. It took effect, and the step stayed shut |
| A put that repeats the last one's pieces skips their checks | Fixed | [Its page](bugs/repeated_put_ignores_every.md) |
| A put that took effect gets `fenced` | Fixed | [Its page](bugs/put_that_took_effect_gets_fenced.md) |
| A queue limit hides a rank that has closed | Fixed | [Its page](bugs/queue_limit_hides_dead_rank.md) |
| `NewAttemptIfRead` discards a monitor's steps | Meant, and its header now says so | [A monitor must not stop a model](bugs/monitor_makes_adios_writer_throw.md) |
| An open that fails stops the running writer | A limit | [Handing ranks back bred three bugs](one-owner-and-one-run.md#opens-that-fail) |
| `producer_lost` comes late among 131,072 clients | A limit | [Renewals are spread out](renewing-through-voters.md) |
| A rank that cannot run for a lease's length is called late | Open | The leader hears the same from one that is stopped, which it must report. [A thread that only renews](bugs/starved_rank_is_called_incomplete.md) helped only in part, and was taken out |
| Ranks get `conflict` while those of a clash are being started again | Open | [Its page](bugs/ranks_conflict_while_clash_is_restarted.md) |
| A put that full nodes refuse after its grant lets no earlier put pass | Not tried | |
| At a crowded gateway, a second call after `incomplete` does not wait | Not tried | |
| A report came 1.3 s late under injected delays, and an open took 2 s in a new cluster | Not tried | Each was seen once |
| A running rank was called lost under the thread sanitizer | Not tried again | Its likely cause [is fixed](tests-that-fail-now-and-then.md) |
| `sluice put` overruns a tiny `--wait` | Meant, and the manual now says so | Connecting, each call and the goodbye get up to 1 s. With `--wait 0.01`, it ended after 0.05 s on success, 0.4 to 1.1 s with no room, and up to 1.6 s with the nodes paused |

## Review of the limits

Another model judged each argument, by reading.

| Limit | Verdict |
|---|---|
| An open that fails stops the running writer | It holds. Any last answer can be lost, and handing the rank back was tried |
| `producer_lost` comes late among 131,072 clients | A fix is left to try. The spread rests on 5,000 calls a second, which no real voter was measured at. Measure that, or let other nodes gather renewals |
| A rank that cannot run for a lease's length is called late | It holds. Its silence is that of a dead rank, which must be reported |

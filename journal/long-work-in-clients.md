# Long work in clients

**The problem.** A client's loop sends its pings, times its calls and polls for interrupts. Work on index lists ran in single turns of it: 4.7 s to check 80 million
cells, 9.6 s to plan 20,000 pieces against 20,000 lists, and 6 s for the holes among 60 million. Meanwhile the rank was reported missing, and its pins lapsed. The stall also
passed for a suspension of the process, which puts timeouts off. See [list_check_loses_live_rank](bugs/list_check_loses_live_rank.md) and
[holes_hang_past_timeout](bugs/holes_hang_past_timeout.md).

Only the last option was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Faster algorithms alone | They move the size at which a lease lapses. The quadratic search for holes was mended as well |
| Slices, as coroutines | Every function down to the sort would have to yield, and a slice that is forgotten still loses the lease |
| The work turns the loop now and then | The thread that runs it may belong to another call, which then cannot return |
| The client's own two threads | One is 10 nicer than the program. The other must be free to renew the lease |
| Always another thread | Each small get would pay for two switches |
| **Begin on the loop, and begin again on a thread if it is long** | Chosen |

**How it works.** Computations call `Exert` before each stretch of work. On the loop, that throws once 4 million units are passed, some 40 ms. On the thread, it throws once
the call is cancelled. So nobody has to estimate a product of inputs beforehand, and a stretch that is not counted on the thread delays only a cancellation. Work that
changes its input, such as ordering rows in place, gives its size instead. The simulator runs all of it on the loop, and stays deterministic.

**Costs.** Up to those 40 ms are done twice. A client has one more thread while such work lasts, and long work of several calls goes in turn, as it did. Cancelling waits for
the stretch in progress, of which the longest is one pass over one list.

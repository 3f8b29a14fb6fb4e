# abandoned_next_keeps_step_from_workers

**Found by** a model, testing groups of readers.

**How it showed.** A worker left a gateway that was cut off. Its abandoned `Next` took a step there, which no worker ever got. `late_get_takes_back_dropped_step` is the same with a get that the network held back.

**Cause.** A pin lasted while its client renewed, whether or not the client knew of it. The guards against late pins remembered only 64 opens, and a gateway stamps each try as new.

**Fix.** A client's renewals list its pins, and the leader ends one that they have lacked for a lease's length.

**Cost.** A reader's renewals are longer by 10 bytes for each open step. A client with over 160 lists none until it has fewer, and programs of 0.4.0 never do.

**Tests.** `test_abandoned_next_keeps_step_from_workers`, `test_late_get_takes_back_dropped_step`.

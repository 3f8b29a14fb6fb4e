# adios2_write_hides_lost_steps

**Found by** a model, testing the connectors.

**How it showed.** Three saved steps waited for their reader, and all hosts rebooted. The next job's writer and reader both succeeded, and nobody was
told that the steps were gone.

**Cause.** `Write` begins with a rewind that is refused if it would discard an unread step. That looked only at live steps, and a rewind past a loss
spares new readers its news.

**Fix.** Such a rewind is also refused while a consumer has yet to hear of a loss that it would cover. The readers run first, or the user gives
`FirstStep`. `NewAttemptIfRead` has the same rule.

**Test.** `test_adios2_write_hides_lost_steps`.

**Cost.** A job that begins a stream again after a reboot with steps in doubt needs `FirstStep`.

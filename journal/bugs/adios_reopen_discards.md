# adios_reopen_discards

**Found by** a model, testing the connectors.

**How it showed.** A program opened with `Write` once and with `Append` at each later output. It put four steps and exited with 0, and the
reader got only the last.

**Cause.** `Append` demanded `FirstStep`, and every `Open` rewound to that fixed step.

**Fix.** A process remembers the attempt and the next step of each stream that it has written. A later `Append` goes on there without a
rewind, and fails if another run has begun since. A later `Write` discards nothing either: it is refused while steps are unread. `Append` in
a new process still needs `FirstStep`, since a client cannot ask where a stream ends once its steps are freed.

**Test.** `test_adios_reopen_discards` and `test_an_append_does_not_join_a_later_run`, in tests/bugs/adios.

**Cost.** A program that overwrites one output with `Write`, faster than it is read, now gets an error where `FirstStep` used to discard the
unread version.

# starved_ranks_call_every_voter

**Found by** a model, testing release 0.6.0.

**How it showed.** With no fault, a rank needs one control connection. No numbered promise says so, but journal/jammed-hosts.md aims at it. The host's
120 ranks should open about 130. When they share their core with busy programs, they open hundreds more. `Driver::KeepLeases` in client/driver.cpp
takes a thread that has waited half a second for the core for one that is held up in a turn. `RenewWhile` then makes a loop, polls it every 20 ms, and
dials every voter, for each such rank.

**Cause.** Not traced.

**Fix.** **Open.** The rule that its finder proposes: a sign of life must not cost more when the host has less. The keeper could leave word with the
host's voice instead. Nothing was tried.

**Test.** `test_starved_ranks_call_every_voter`, which is expected to fail.

**Cost.** None.

# blocked_program_is_told_late

**Found by** a model, testing nodes behind NAT and firewalls.

**How it showed.** A program that could not reach the nodes said nothing until its timeout. The command says why after some seconds, and goes on
trying.

**Cause.** The library never prints, so it can speak only by ending the call. That would stop programs whose network heals.

**Fix.** **Still open.** A short timeout for the first `connect` gives the reason sooner. A hook for such news would be a new interface in five
languages, and was not built.

**Test.** `test_blocked_program_is_told_late`, which is expected to fail.

**Cost.** None yet.

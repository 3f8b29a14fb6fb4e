# woken_worker_reads_step_of_another

**Found by** a model, testing release 0.6.0.

**How it showed.** A worker that was suspended inside `next` still reads a step that another has taken and freed.

**Cause.** The answer to `next` brings a plan, which spares the first get its question to the ledger (src/client/reading/reading.cpp,
Reading::Locate). Reading::JustOpened counts the plan's age from when the answer was read, and a suspended process reads it late.

**Fix.** **Open.** The rule that its finder proposes: whatever a client trusts for a time is dated from its request, or from the lease's last renewal,
and not from the arrival of the answer. Without the trigger it is suspended just after its `next`. Seven tries in eight show it. Nothing was tried.

**Test.** `test_woken_worker_reads_step_of_another`, which is expected to fail.

**Cost.** None.

# starved_host_fetches_its_gets_twice

**Found by** a model, tracing why hosts at full size received their gets' bytes several times.

**How it showed.** With no fault, a host that was short of CPU received up to 2.5 times what its readers asked for.

**Cause.** Riders left a carrier after 80 ms of wall time, though it only waited for the core. Carriers also dropped their loads for their own waits.

**Fix.** Riders [ask the kernel](../starved-hosts.md), and a standstill counts only time awake.

**Tests.** `test_starved_host_fetches_its_gets_twice`, `CombinedGets.ReadersThatWaitForACoreFetchTheirBytesOnce`, `VigilTest` and `NeighboursTest`.

**Cost.** A carrier that gets no core, while its riders do, holds them for up to 1.3 s, where it was 80 ms.

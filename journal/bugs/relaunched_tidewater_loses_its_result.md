# relaunched_tidewater_loses_its_result

**Found by** a model, testing the clients.

**How it showed.** Tidewater's analysis lost a rank at the very end and was launched again. Its summary never opened. No release had this.

**Cause.** The rank that had finished [could not repeat its put](relaunched_stage_strands_sealed_step.md) for the new launch.

**Fix.** The example names its run.

**Cost.** None.

**Tests.** `test_relaunched_tidewater_loses_its_result`.

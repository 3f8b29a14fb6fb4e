# relaunched_collector_strands_its_step

**Found by** a model, testing the clients.

**How it showed.** A stage that fills a step in several puts was launched again in the middle of one. That step never opened. No release had this.

**Cause.** A rank could adopt its part only if the earlier run had sealed it.

**Fix.** It adopts any of its puts that the new run lacks, whichever run sealed.

**Cost.** None.

**Test.** `test_relaunched_collector_strands_its_step`.

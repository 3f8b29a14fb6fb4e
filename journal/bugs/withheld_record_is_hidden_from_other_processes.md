# withheld_record_is_hidden_from_other_processes

**Found by** a model that tested the change, before any release had it.

**How it showed.** A model closed a file with a short last record, and ran a tool on it. A reader found one record too few, and an appender took that record's place.

**Cause.** Only the process that closed the record can seal it, and others count only sealed steps.

**Fix.** In part. Another process of that launch is refused, and told the rule `complete = close`. To let it seal the record is open: the seal needs the fixed arrays that the first writer keeps.

**Test.** [test_withheld_record_is_hidden_from_other_processes.py](../../tests/bugs/netcdf/test_withheld_record_is_hidden_from_other_processes.py), whose second test is still expected to fail.

**Cost.** Such a program worked with 0.6.0, and now needs that rule.

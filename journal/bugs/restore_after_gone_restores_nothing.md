# restore_after_gone_restores_nothing

**Found by** a model, testing the operator's tools.

**How it showed.** After `recover --gone` had cost every step, a restore from a whole backup said that none was lacking, and exited with 6.

**Cause.** The ledger keeps the records of complete steps whose bytes are gone, and the search for the first missing step went by the
records.

**Fix.** A step is present only if it is complete and not lost.

**Test.** tests/bugs/nodes/test_restore_after_gone_restores_nothing.py.

**Cost.** None.

# adios2_nan_value_kills_trapping_model

**Found by** a model, testing the clients and connectors.

**How it showed.** A model that traps invalid operations died in `EndStep`, after it had put a value that was NaN.

**Cause.** The plugin found extremes with `<`, which signals on NaN.

**Fix.** It turns traps off while it does so.

**Test.** `test_adios2_nan_value_kills_trapping_model`.

**Cost.** None.

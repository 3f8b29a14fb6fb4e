# rounding_mode_turns_fill_value_into_data

**Found by** a model, checking assumptions about other software.

**How it showed.** Under upward rounding, a float64 of -999.9 was stored beside the float32 fill value.

**Cause.** GCC 12's `from_chars`, by which the mark's float64 is found, follows the caller's rounding mode.

**Fix.** A conversion finds its marks under the default mode.

**Test.** `test_rounding_mode_turns_fill_value_into_data`.

**Cost.** None.

# keep_bits_rounds_marks_of_other_separator

**Found by** a model, following up leads.

**How it showed.** With `t::_FillValue` and `KeepBits`, land was rounded off its mark, and read as data.

**Cause.** The plugin looked only for `t/_FillValue`, though the program chooses the separator.

**Fix.** It also takes `::`, `:`, `.` and `@`.

**Test.** `test_keep_bits_rounds_marks_of_other_separator`.

**Cost.** None. Steps from before the attribute is defined are still rounded without it.

# archive_stops_at_text_of_two_languages

**Found by** a model, testing the fixes of puts. In 0.6.0 the ranks themselves got `conflict`.

**How it showed.** Ranks in C and in Python filled a stream with text, and its archive stopped, saying that the array had changed its fill value.

**Cause.** A step keeps [the form of whichever rank came first](text_of_c_has_no_fill.md), and the archive takes the two forms for different.

**Fix.** `ChangeOf`, by which archives, datasets and the netCDF layer compare steps, ignores the fill value of text, which can only be NUL. Fixed text still needs one form, since stored hashes depend on it.

**Test.** `test_archive_stops_at_text_of_two_languages`.

**Cost.** None.

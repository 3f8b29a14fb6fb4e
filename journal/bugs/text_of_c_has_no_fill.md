# text_of_c_has_no_fill

**Found by** a model, testing 0.6.0.

**How it showed.** Short names that C had put could not be read, and a rank in Python got `conflict`.

**Cause.** Only the Python and Fortran bindings added the fill value.

**Fix.** Holes in text read as NUL, whatever is declared. A put whose declaration is refused tries the one that differs only in that fill value. The first fix added it to every declaration, and [broke upgrades](upgrade_changes_fill_of_text.md).

**Test.** `test_text_of_c_has_no_fill`.

**Cost.** A round trip for each put in the other language. Fixed text must still be declared alike, since its hash depends on the fill value.

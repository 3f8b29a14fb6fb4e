# late_archive_succeeds

**Fixed.**

**Found by** a model, reading the manual.

**How it showed.** An archive that had missed the first steps printed one line, and exited with 0.

**Cause.** Joining a running model was taken for plain use.

**Fix.** It exits with 1 at the stream's end, until it is given `--accept-missed-before`. See [No wrong row stands](../masked-rows.md).

**The price.** An archive that goes on in another folder needs that option, or `--take-over`.

**Test.** `tests/bugs/archive/test_late_archive_succeeds.py`.

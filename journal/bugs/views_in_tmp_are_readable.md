# views_in_tmp_are_readable

**Fixed.**

**Found by** a model, testing with two accounts.

**How it showed.** Any account could read a stream's attributes in a reader's folder under `/tmp`.

**Cause.** A launch's folder was made by the umask.

**Fix.** It has the mode 700, wherever it lies, and must be new.

**The price.** None.

**Test.** `test_views_in_tmp_are_readable`.

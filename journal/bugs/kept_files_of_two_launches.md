# kept_files_of_two_launches

**Fixed.**

**Found by** a model, running an ensemble in one folder.

**How it showed.** A launch took another's kept file for one that had escaped, and exited with 1.

**Cause.** It excused only its own files.

**Fix.** A real file is also excused by its stub, if that was written during the launch or another launch has a folder there. An old stub alone would hide a static program's file.

**The price.** None.

**Test.** `test_kept_files_of_two_launches`.

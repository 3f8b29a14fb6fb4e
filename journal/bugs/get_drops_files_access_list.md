# get_drops_files_access_list

**Found by** a model, testing the commands.

**How it showed.** `get -o` over a file with an access list shut out the users that it named, and let in its group.

**Cause.** The draft got only the mode, whose group bits are the list's mask.

**Fix.** It gets the list too. If that fails, the group gets no rights.

**Test.** `test_get_drops_files_access_list`.

**Cost.** None.

# get_changes_group

**Found by** a model, testing the operator's commands.

**How it showed.** `get -o` replaced a file that only a project's group could read. The mode was kept, but the group became the user's
primary one, whose members could then read it.

**Cause.** Only the mode was copied to the draft, which was also open to others until then.

**Fix.** The draft is made for its owner alone, and then given the old owner and group. If the group cannot be kept, its rights are dropped.

**Tests.** `test_get_changes_group`.

**Cost.** None. An access control list on the old file is still not copied.

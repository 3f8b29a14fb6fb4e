# refused_archive_loses_its_group

**Found by** a model, testing the operator's tools.

**How it showed.** An archive stopped to ask for `--replace`, and a second one then freed its steps.

**Cause.** Every `conflict` unbound the group.

**Fix.** Only a step that does not fit, and a filter that has matched nothing, do so.

**Test.** `test_refused_archive_loses_its_group`.

**Cost.** Going on in another folder after such a stop needs `--take-over`.

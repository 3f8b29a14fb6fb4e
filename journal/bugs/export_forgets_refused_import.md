# export_forgets_refused_import

**Found by** a model, testing release 0.6.0.

**How it showed.** A job's model starts before its import, which is refused. Nothing later tells of the missing steps. The folder has the unread steps
0 to 2. The model begins again at 0, and then goes on at 3.

**Cause.** `Lineage::IsOfOtherRun` in src/archive/lineage.cpp takes the folder for another run's, so no debt is noted.
`test_failed_import_invents_loss` makes the same calls with a wrong folder, and asks for silence.

**Fix.** **Open.** The rule that its finder proposes: none in the code can tell the two. Either a refused import leaves a debt that an operator can
waive, or the manual says that only its exit code tells. Nothing was tried.

**Test.** `test_export_forgets_refused_import`, which is expected to fail.

**Cost.** None.

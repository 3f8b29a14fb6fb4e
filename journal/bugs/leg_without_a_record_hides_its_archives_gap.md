# leg_without_a_record_hides_its_archives_gap

**Found by** a model, testing the fixes of the netCDF layer.

**How it showed.** A leg's archive failed, and its cluster ended with the job. The next leg opened the file, had no further record, and exited with 0.

**Cause.** Only a leg's first record asked whether the archive had all earlier ones.

**Fix.** A file that was opened for writing and got no record asks too, as it is closed or its program ends. The close succeeds, but the launch fails with the same advice, and leaves the stream open.

**Test.** `test_leg_without_a_record_hides_its_archives_gap`, which also follows the advice.

**Cost.** One process of such a launch reads the archive's log once.

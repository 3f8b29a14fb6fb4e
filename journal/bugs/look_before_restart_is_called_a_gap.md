# look_before_restart_is_called_a_gap

**Found by** a model that tested [the check of a leg with no record](leg_without_a_record_hides_its_archives_gap.md), before it was released.

**How it showed.** A restart opened its file and closed it, and then wrote all that its archive lacked. The archive was whole, but the launch failed and left the stream open.

**Cause.** The first close found the gap, and its failure could not be taken back.

**Fix.** That word is now a mark for the stream, which any process of the launch removes as it begins to put. That beginning has its own check for gaps.

**Test.** [test_look_before_restart_is_called_a_gap.py](../../tests/bugs/netcdf/test_look_before_restart_is_called_a_gap.py).

**Cost.** One more system call for each writer that is opened.

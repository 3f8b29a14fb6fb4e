# stale_memory_passes_for_renamed_host

**Found by** a model, testing the operator's tools. Also `up_on_the_first_host_again_drops_steps`.

**How it showed.** `sluice up` ran on one login host, then on a second, where a step was put, and then on the first again. It exited with 0, salvaged, and dropped the step for good. A single node that had moved did the same, and its step was called lost.

**Cause.** A node may start under a new host name if its memory is there, since the machine has then only been renamed. The test was that the path exists, and what an earlier stay had left has the same path.

**Fix.** The memory folder and the node's record both name the machine as of the last start, and must agree. Earlier releases wrote neither. I first let that agree too, and a second tester then lost a step in the same way at an upgrade (`stale_memory_of_earlier_release_passes`), so it is a doubt. A new folder name at each move would have done as well, but the old arena would then take memory beside the new one.

**Test.** `test_stale_memory_passes_for_renamed_host`, `test_up_on_the_first_host_again_drops_steps` and `test_a_host_that_is_only_renamed_keeps_its_steps` in tests/bugs/deleting.

**Cost.** One more small file in the memory folder. A host that holds steps cannot be renamed in the same stop as its upgrade.

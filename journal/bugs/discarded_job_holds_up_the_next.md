# discarded_job_holds_up_the_next

**Found by** a model that ran two jobs in a row.

**How it shows.** Nodes run from a file of `sluice init`, with `--discard-on-exit`. The job ends with unreleased steps, which it has exported, and its disks are cleared.
The next job with that file waits for the folders until someone accepts their loss. Release 0.3.0 founded the cluster anew. Jobs with `--dir`, like those of the manual's Slurm
recipes, make a new cluster file for each run, and do not wait.

**Cause.** Only a node that stops with no step unreleased notes that it has ended.

**Fix.** A node that discards its steps at a stop notes its end too, and that it did so. The founding goes ahead, and is marked as one that may lack streams. The plain note would pass over the discarded steps in silence.
After SIGKILL nothing can tell a cleared disk from an unmounted one, so such jobs need `--accept-loss-after` in any case.

The first fix could not read the notes of 0.3.0, which lack the new key. It also left the next job waiting for devices that had been mounted only for the last.

**Tests.** `test_discarded_job_holds_up_the_next`, `test_a_job_may_follow_one_of_an_earlier_release` and `test_nor_if_that_discarded_its_data`.

# true_folders_undo_what_ended_meanwhile

**Open. No fix has been tried.**

**Found by** a model, testing [the steps that returning disks bring](../brought-steps.md). The case of a rewind is older than that fix.

**How it shows.** Node 0 is down through one reboot of the others. After a power cut those start with unmounted folders, so the steps on flash are
withheld. One is released, or the stream is rewound. All are then started with their true folders, and a get gives the step that had ended.

**Cause,** from the logs. The two salvages have the same first index, so the last takes the longer branch as vouched, and counts node 0's disk as its
own. Node 0's copy has the end, but only missing disks are asked, and that branch has none.

**What a fix needs.** A salvage must compare the eras of the copies as well as their indices.

**Test.** `test_true_folders_undo_what_ended_meanwhile` in tests/bugs/recovery, which is expected to fail.

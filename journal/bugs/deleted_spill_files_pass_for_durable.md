# deleted_spill_files_pass_for_durable

**Fixed.** **Found by** a model's run of random faults, once.

**How it showed.** At parity 2, half of the spill files were deleted under two nodes. `sluice status` went on saying `protected` and `durable`. Four seconds later all hosts rebooted, two others lost their disks, and durable steps were lost.
The run's seed does not replay, since its draws depend on the number of files. With that fault forced, it failed in the first round of both runs.

**Cause.** Four disks were gone, which is past the parity. But the first two losses could have been repaired in time. Only a read showed a missing file, and the next pass over the flash was 10 s away, or hours on a large device.

**Fix.** Each second a node opens its next 256 files, for at most 2 ms. One that is missing makes the device suspect, so the node stops counting as protecting, and checks everything. The forced run then passed 9 rounds of 9.

| Option | Verdict |
|---|---|
| List the folder | Not built. With 400,000 files that holds up reads for too long |
| inotify | Not built. It sees nothing on a network's file system, and the simulator has none |

**Left.** Any check leaves a gap. Many deleted files now show within a second, and a single one among 400,000 within half an hour. Bytes that rot still wait for the pass.

**Cost.** Files that are moved out of the folder for a moment now count as deleted at once. With all nodes' files away for 3 s, steps gave `data_lost` until the nodes were restarted, which brought all back.
0.5.0 did the same after 14 s, and not after 3. Whole folders that were moved for 3 s lost nothing.

**Test.** `DeletedFlash.IsMissedLongBeforeThePassThatWouldReadIt`.

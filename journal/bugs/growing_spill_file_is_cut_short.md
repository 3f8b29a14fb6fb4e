# growing_spill_file_is_cut_short

**Found by** a model, testing spill files that return late. **It is open.**

**How it showed.** Nodes started while their spill files were still being copied back, by a tool that makes a file longer as it goes, as `cp`, `scp` and `tar` do. The later records gave `data_lost`
until the nodes restarted, though the files were whole by then. A reader that believes that releases those steps.

**Cause.** `Readmit`, `IsWhole` and `SoundBytesOf` in `src/store/flash/segment_files.cpp` use `File::bytes` from the listing at the start, and `filled` does not ask `IsComplete`. This comes from reading the code.

**Fix.** None was tried, for lack of time. Each look at a damaged file should take its length anew, and only `IsComplete` should end the doubt.

**Test.** None in CI, since it waits 45 s for the steps to return. Put 260 steps of 512 KiB on three nodes with flash, and stop them once those have spilled. Cut each spill file
to a third, start the nodes, and wait for lost steps. Write the files whole again, in place. No step should stay lost.

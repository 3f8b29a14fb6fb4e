# power_cut_empties_file_of_released_step

**Found by** a model, following up leads.

**How it showed.** A power cut after `get` and `release` left an empty file.

**Cause.** Neither the file nor its folder was synced.

**Fix.** Both are.

**Test.** `test_power_cut_empties_file_of_released_step`.

**Cost.** `get -o` waits for the disk.

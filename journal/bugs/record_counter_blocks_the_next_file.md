# record_counter_blocks_the_next_file

**Fixed.** **Found by** a model, with public files and reports of other tools.

**How it showed.** NEMO's second file was refused, with advice to rewind the first.

**Cause.** The layer had its own chooser of the time, in which a record's coordinate beat a variable with dates.

**Fix.** `TimeAmong` chooses for the layer, datasets and means, and puts dates before names.

**Tests.** `tests/bugs/datasets/test_record_counter_blocks_the_next_file.py`.

# further_odd_folder_discards_every_step

**Found by** a model, checking its record of calls against the promises.

**How it showed.** Four of five nodes had been restored from a backup. When the fifth returned with a folder that had been through more reboots, the
four sound folders were called missing, and a consent discarded every step.

**Cause.** A salvage took the state with the highest index, and judged all folders by that.

**Fix.** Where two states have parted, it takes the one that fewer folders are at odds with, even in place of a further one of its own. The new era
begins past both, so that the odd node takes it and sets its copy aside.

**Test.** `test_further_odd_folder_discards_every_step`.

**Cost.** A fetched state is decoded twice. An odd node that still has its log in memory cannot go back, so empty its folder and restart it.

# dataset_hides_lost_steps

**Fixed.** **Found by** a model, by reading the code.

**How it showed.** After a reboot had lost steps 5 to 7, a joined dataset had 0 to 4, 8 and 9, with no error.

**Cause.** A join looked only for steps that readers had freed.

**Fix.** A stream's image lists its lost numbers on request, and a dataset whose rows would skip one gives `data_lost`. [The
reasons](../whole-rows-and-joins.md) have a page.

**Tests.** `tests/bugs/datasets/test_dataset_hides_lost_steps.py`.

# many_writes_list_every_element

**Found by** a model that tested 0.6.0.

**How it showed.** With 257 levels instead of 256, a rank took 16 records of memory instead of two.

**Cause.** After 256 boxes, however large, the writes became a list with an entry for each element.

**Fix.** A write is kept as one entry. Neighbours are joined when the record leaves, overwrites are cut out by runs, and only small boxes become a list. The buffer grows by `realloc`, so it is never held twice.

**Test.** [test_many_writes_list_every_element.py](../../tests/bugs/netcdf/test_many_writes_list_every_element.py).

**Cost.** 24 bytes for each write that is one run, instead of 16.

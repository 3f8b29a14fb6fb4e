# adios_attribute_freed

**Found by** a model, testing the connectors.

**How it showed.** A reader kept its handle to an attribute that changed. AddressSanitizer reported a use after free.

**Cause.** A changed attribute was removed and defined anew. One that held NaN counted as changed at every step.

**Fix.** Attributes are modifiable and change in place, as with BP5. One is removed only if its type changes.

**Test.** `test_adios_attribute_freed`, in tests/bugs/adios.

**Cost.** None.

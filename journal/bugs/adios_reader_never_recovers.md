# adios_reader_never_recovers

**Found by** a model, testing the connectors.

**How it showed.** After every host had rebooted, each run of a reader died with the same `data_lost`, and never got the steps that flash
had kept.

**Cause.** A consumer counts as told once it calls again or confirms. A program that ends on the exception did neither.

**Fix.** The plugin confirms before it throws.

**Test.** `test_adios_reader_never_recovers`, in tests/bugs/adios.

**Cost.** The group is told once, by that exception.

# adios_failed_begin_step_stays_open

**Found by** a model, testing the ADIOS2 plugin after its fixes.

**How it showed.** After a `BeginStep` that threw as it read the header, every later one was refused, and `EndStep` released a step that the program never saw.

**Cause.** The step stayed open.

**Fix.** That of [adios_repeated_end_step_drops_gets](adios_repeated_end_step_drops_gets.md): it is put back.

**Test.** `test_adios_failed_begin_step_stays_open`.

**Cost.** As there.

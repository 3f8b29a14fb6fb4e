# monitor_makes_adios_writer_throw

**Found by** a model, testing groups of readers.

**How it showed.** An ADIOS2 model's next `Open` threw, because a monitor with `MaxLag` had not read a step.

**Cause.** The rewind that begins a new run was refused for any live step.

**Fix.** It discards steps that only monitors hold and none has begun.

**Cost.** A step that a monitor has begun still refuses it, as for any reader.

**Tests.** `test_monitor_makes_adios_writer_throw`.

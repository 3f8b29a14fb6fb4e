# adios2_append_ends_reader_with_a_pool

**Found by** a model, testing the connectors.

**How it showed.** A reader that kept its steps ended after a model's first output, and the model's `Append` did not
throw. With a retired group it threw although no reader had run (`adios2_append_takes_retired_group_for_reader`).

**Cause.** `Append` judged by releases.

**Fix.** It asks how far any group has opened or released steps.

**Test.** `test_adios2_append_ends_reader_with_a_pool`.

**Cost.** None.

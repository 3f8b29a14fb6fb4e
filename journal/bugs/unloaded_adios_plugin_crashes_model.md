# unloaded_adios_plugin_crashes_model

**Found by** a model, testing the clients and connectors.

**How it showed.** A model crashed as it exited.

**Cause.** ADIOS2 unloaded the plugin while one of the client's threads still ran its code.

**Fix.** The plugin is linked with `-z nodelete`, as the C library is.

**Test.** `test_unloaded_adios_plugin_crashes_model`.

**Cost.** None.

# adios2_close_drops_attributes

**Found by** a model, testing the connectors.

**How it showed.** An output of only attributes vanished if its IO had any variable.

**Cause.** Such a stream was taken for an idle one, as SST does. BP5 makes a step.

**Fix.** A stream that has no step gets one for its attributes.

**Test.** `test_adios2_close_drops_attributes`.

**Cost.** An idle stream whose IO has attributes now has a step to be read. A program that makes an empty stream and
then appends has its steps numbered from 1, as with BP5.

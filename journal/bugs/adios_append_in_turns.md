# adios_append_in_turns

**Found by** a model, testing the clients.

**How it showed.** Two ranks wrote step 0 together, and then appended in turn, each by itself. The second began at the first one's step and got `conflict`. Its next `Append` took that for a torn step of its own, and discarded it.

**Cause.** `Append` knew only what the opening ranks remembered, and rewound to any step whose put had failed.

**Fix.** `Append` asks the ledger where the stream ends. It rewinds only over a step that is the last, and is not another's. To tell, each `Open` draws a number, which is an attribute of the header array and so part of the declaration's digest. Not marking a step torn after `conflict` would be too little: the put may fail in an outage, and the other rank come afterwards. A torn step that others have followed is aborted if it is unfinished. The rewind's token derives from a key of the run, so that the other ranks can tell it from a restart, and follow it.

If the ledger has freed the last step and forgotten its declaration, see [adios_append_rewinds_forgotten_step](adios_append_rewinds_forgotten_step.md).

Ranks that have never opened the stream are the matter of [adios_first_step_in_turns](adios_first_step_in_turns.md).

**Test.** `tests/bugs/adios/test_appends.py`.

**Cost.** A later `Append` makes one more connection and request. A stream's image on the wire has three more fields.

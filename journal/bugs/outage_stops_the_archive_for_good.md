# outage_stops_the_archive_for_good

**Fixed.**

**Found by** a model, pausing the cluster under a model.

**How it showed.** After an outage or a kill of its archive, the cluster filled and the model failed.

**Cause.** A stopped archive was started again only when the command had ended.

**Fix.** It is started again whenever it has work, after a pause that doubles. See [What a launch must prove](../netcdf-launch.md).

**The price.** An archive that cannot succeed says so about once a minute.

**Test.** `test_outage_stops_the_archive_for_good`.

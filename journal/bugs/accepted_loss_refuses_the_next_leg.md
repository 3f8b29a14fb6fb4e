# accepted_loss_refuses_the_next_leg

**Found by** a model, testing the fixes of the netCDF layer.

**How it showed.** Two of three state folders were lost, the loss was accepted, and the archive had every record. The model's next leg was refused,
even after a rewind, since its stream "has been written by another run in this cluster".

**Cause.** An accepted loss gives the cluster another name. The stream's record had survived, so the layer took its own stream for a stranger's.

**Fix.** A stream whose record has outlasted a loss answers to the cluster's earlier names too, as it does for a restore. A leg without a rewind is told to make one.
An imported stream is still known only by its ancestors. After two accepted losses, a namesake that was written between them is taken for the model's own.

**Test.** [test_accepted_loss_refuses_the_next_leg.py](../../tests/bugs/netcdf/test_accepted_loss_refuses_the_next_leg.py).

**Cost.** None.

# late_ranks_boxes_get_too_large

**Found by** a model, testing admission under pressure.

**How it showed.** A late rank with 160,000 boxes got the final `too_large`, with over half of memory empty.

**Cause.** A loan took only room that was neither used nor promised, and all of it was promised to the stream's later
steps. The shortage was then called final.

**Fix.** A needed step's loan takes back the empty promises of later steps, as its bytes do. `too_large` is given only
if an empty cluster could not lend enough. Writers' leases are judged the same way.

**Test.** `test_late_ranks_boxes_get_too_large`.

**Cost.** If later steps have really filled memory, the late rank now waits, where it was refused.

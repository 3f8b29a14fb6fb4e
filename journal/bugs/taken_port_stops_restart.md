# taken_port_stops_restart

**Found by** a model, testing release 0.4.0 on unusual sites.

**How it showed.** A node did not restart if another program had drawn the port that it had chosen for itself.

**Cause.** It insisted on a port in its record.

**Fix.** It insists only on a port that an operator has given.

**Test.** `test_taken_port_stops_restart`.

**Cost.** None.

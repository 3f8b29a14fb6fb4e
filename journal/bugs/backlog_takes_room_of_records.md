# backlog_takes_room_of_records

**Found by** a model, testing admission under pressure.

**How it showed.** A stream of 160,000 boxes a step, whose reader kept up, stopped for as long as another stream's
reader was down.

**Cause.** A window counted only a step's data. Its loan, which was many times that, was repaid between its steps, and
the backlog took it.

**Fix.** A stream's floor includes the loan that its steps have yet to take. New streams and second steps leave that of
its last step, and backlogs that of its largest. See [the loans' page](../loans.md).

**Test.** `test_backlog_takes_room_of_records`.

**Cost.** Backlogs beside such a stream are shorter by its loan.

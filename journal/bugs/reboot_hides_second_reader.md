# reboot_hides_second_reader

**Found by** a model, testing the clients.

**How it showed.** A second program took two steps of a busy analysis. All hosts rebooted, which cost the stream nothing. The analysis went from step
0 to step 3 with no error.

**Cause.** A reader took all of its consumer's marks for its own whenever the ledger answered in another epoch, as only a new reader should.

**Fix.** After a salvage it takes only the marks that can have come back: those below the highest that it inherited when it began, and those of steps
that it is told are in doubt. It compares the rest.

**Test.** `test_reboot_hides_second_reader`.

**Cost.** None.

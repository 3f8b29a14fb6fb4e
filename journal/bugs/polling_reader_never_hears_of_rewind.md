# polling_reader_never_hears_of_rewind

**Found by** a model, testing the clients.

**How it showed.** A reader that computed between `StartNext` and `Wait`, for longer than the timeout, got `not_yet` for ever after a rewind. No release had this.

**Cause.** The news went [only to a call whose caller waited](new_step_overtakes_news_of_rewind.md).

**Fix.** A `Next` that runs out of time takes it too.

**Cost.** The reader's other opens get `not_yet` until that result is taken or dropped.

**Tests.** `test_polling_reader_never_hears_of_rewind`.

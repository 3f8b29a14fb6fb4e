# monitor_begins_whole_backlog_of_closed_stream

**Found by** a model, testing groups of readers.

**How it showed.** A monitor's one living rank read the backlog of a closed stream. The model's next run then had no room.

**Cause.** A rank could begin any number of steps once the stream was closed, but a stream can be reopened.

**Fix.** The exception is gone.

**Cost.** A monitor whose ranks are far apart may skip steps of a closed stream too, if room is short.

**Tests.** `test_monitor_begins_whole_backlog_of_closed_stream`.

# A paused producer's stream lost its room

**Found by:** a model, testing the core.

**How it showed:** A producer was paused between two steps for longer than its fill timeout. Another stream ran ahead, and the producer's next put got
`backpressure` for good.

**Cause:** A stream had no claim from the moment that one of its ranks was lost, though a lost rank may return, and a stream with no writer at all
keeps its room for 30 s.

**Fix:** A loss no longer ends a claim at once. A stream with no step and no live writer keeps it for as long as an idle stream does. A
reader that is told of the loss renews it.

**Test:** The scenario `a_lost_producer_keeps_its_streams_room.txt`.

**Cost:** A job that has crashed keeps its claim for 30 s. One that left steps kept it for good: see [crashed_job_ends_backlogs](crashed_job_ends_backlogs.md).

"""A job that has had every step of a closed stream gets the stream's end.

The model declares a new size of the group at step 2, and a job of that size takes over the backlog.
Step 2 is rewound, and the stream is closed. Only the job of the old size has been replaced.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled


def test_rewind_calls_resized_job_replaced(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    writer = client.writer("s")
    for step, ranks in enumerate([1, 1, 2]):
        writer.put(step, filled(8), declaration(8, consumers={"g": ranks}))
    writer.detach()
    job = [client.reader("s", "g", rank, ranks=2) for rank in range(2)]
    for _ in range(3):
        for reader in job:
            reader.next().release()
    client.rewind("s", 2 if trigger else 3)
    client.close_stream("s")

    assert isinstance(error_of(job[0].next), sluice.errors.RewoundError)
    end = error_of(job[0].next)
    expect(isinstance(end, sluice.errors.EndOfStreamError), end)
    replaced = error_of(client.reader("s", "g", 0, ranks=1).next)
    expect(isinstance(replaced, sluice.errors.ConflictError), replaced)

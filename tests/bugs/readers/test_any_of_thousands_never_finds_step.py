"""Waiting for any of 3,000 streams never opens a step that is ready, and never sees their end.

Trigger: one call names more readers than its gateway takes calls, which is about 2,075 on a small
node, and half as many if others wait there. A cluster may have 16,384 streams in use. Every try
then ends with `backpressure`, on an idle cluster, so a step of a stream late in the list is never
read. If all those streams have ended, the call never gives `end_of_stream` either.
"""

from lab import Lab, declaration, error_of, expect, filled
from sluice.errors import InvalidArgumentError, TooLargeError


def test_any_of_thousands_never_finds_step(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    members = [f"member{number}" for number in range(3000 if trigger else 500)]
    model = client.writer(members[-1])
    model.put(0, filled(8), declaration(8))
    readers = client.any_of([client.reader(member, "g") for member in members], timeout=30)
    error = error_of(readers.next)
    refused = trigger and isinstance(error, TooLargeError | InvalidArgumentError)
    expect(error is None or refused, f"a step is ready, and after 30 s: {error}")

"""A step that is larger than its quota is refused, even if the stream had that size before."""

from lab import MIB, Lab, declaration, error_of, expect, filled
from sluice.errors import TooLargeError


def test_earlier_size_passes_new_quota(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    client = cluster.connect()
    model, analysis = client.writer("s"), client.reader("s", "g")
    earlier = 8 * MIB if trigger else MIB
    model.put(0, filled(earlier), declaration(earlier))
    analysis.next().release()
    client.set_quota("s", memory=10 * MIB)
    model.put(1, filled(MIB), declaration(MIB))
    analysis.next().release()

    error = error_of(lambda: model.put(2, filled(8 * MIB), declaration(8 * MIB)))
    expect(isinstance(error, TooLargeError), cluster.status()["quotas"])

"""A restore from a whole backup exits with 6, if a stream's consumers had read all of its steps.

With one step unread, the same restore exits with 0 and rewinds the stream. A stream that has a
subscriber and a writer, but no step yet, fails in the same way.

Cause: `RewindToRestore` in src/archive/restore.cpp has no step to rewind to if the stream "lacks
none of the folder's steps", so the salvage's `data_lost` stands.

Rule: a restore rewinds a salvaged stream to its first missing step, or else to the folder's end.
"""

from lab import Lab, expect, open_bug
from lab.models import put
from lab.scripted import reboot


@open_bug("restore_fails_for_stream_with_nothing_unread")
def test_restore_fails_for_stream_with_nothing_unread(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as client:
        model, reader = client.writer("s"), client.reader("s", "g")
        put(model, *range(5), consumers={"g": 1})
        model.detach()
        for _ in range(5 if trigger else 4):
            reader.next().release()
    cluster.sluice("export", "--to", "saved").must()
    reboot(cluster)
    restored = cluster.sluice("import", "--from", "saved", "--restore")
    expect(restored.code == 0, restored)

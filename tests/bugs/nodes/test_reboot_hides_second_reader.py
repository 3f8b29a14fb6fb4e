"""If another reader of the same consumer opens and releases a step that a running reader has not
had, the latter's `Next` gets `fenced`.

An analysis has read step 0, and is busy. A second program of the same group reads and releases
steps 1 and 2, the last of that leg. All staging hosts reboot, which costs the stream nothing, and
the next leg puts step 3. The analysis should get `fenced`, as it does if the nodes only restart. It
gets step 3 and the stream's end, with no error at all: it has [0, 3].

Cause: `Reading::Resume` (src/client/reading/reading.cpp) calls `KnownReads::Inherit` whenever the
ledger answers with another epoch, as after a salvage. The running reader thus takes the second
reader's marks for its own, as only a new reader should.

Rule: only a reader's first call inherits. After a salvage it forgets the steps in doubt, and goes
on comparing the marks of the others.
"""

import sluice
from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("reboot_hides_second_reader")
def test_reboot_hides_second_reader(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    with cluster.connect() as model, model.writer("s") as writer:
        for number in range(3):
            writer.put(number, filled(8, number), declaration(8))
    analysis = cluster.connect().reader("s", "g")
    analysis.next().release()
    lab.rank(
        """
        for step in client.reader("s", "g"):
            step.release()
        client.subscribe("other", "g")  # This waits until the ledger is on disk.
        print("done")
        """
    )
    if trigger:
        cluster.reboot()
    else:
        cluster.kill()
        cluster.up()
    with cluster.connect() as model, model.writer("s") as writer:
        writer.put(3, filled(8, 3), declaration(8))

    told = error_of(analysis.next)
    expect(
        isinstance(told, sluice.errors.FencedError | sluice.errors.DataLostError),
        told or "it goes from step 0 to step 3, and is told nothing",
    )

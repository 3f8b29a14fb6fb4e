"""If another reader of the same consumer opens and releases a step that a running reader has not
had, the latter's `Next` gets `fenced`.

An analysis has read step 0, and is busy. A second program of the same group reads and releases
steps 1 to 6. The model restarts from its checkpoint, and so rewinds to step 3. The analysis should
get `fenced`, since steps 1 and 2 are gone for good. It gets `rewound` for step 3, then the new
steps 3 and 4, and the stream's end. It has [0, 3, 4], and no error says that 1 and 2 are missing.
With a rewind to step 4, which spares one mark, it is told, and so it is under 0.5.0.

Cause: the ledger keeps only a consumer's last four releases as proof of a second reader.
`ForgetReadFrom` (src/core/streams/read_marks.cpp) erases those that a rewind discards, and the
earlier ones that they had pushed out do not come back.

Rule: a rewind must not erase a mark that no reader has been shown without leaving another proof,
such as the highest step below the rewind that the consumer has read and released.
"""

import sluice
from lab import Lab, declaration, expect, filled, open_bug


@open_bug("rewind_hides_second_reader")
def test_rewind_hides_second_reader(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    model = cluster.connect()
    writer = model.writer("s")
    for number in range(7):
        writer.put(number, filled(8, number), declaration(8))
    analysis = cluster.connect().reader("s", "g")
    analysis.next().release()
    lab.rank(
        """
        reader = client.reader("s", "g")
        for _ in range(6):
            reader.next().release()
        print("done")
        """
    )
    checkpoint = 3 if trigger else 4
    model.rewind("s", checkpoint)
    with model.writer("s") as writer:
        for number in range(checkpoint, 5):
            writer.put(number, filled(8, number), declaration(8))

    had = [0]
    while True:
        try:
            step = analysis.next()
        except sluice.errors.RewoundError:
            continue
        except sluice.errors.FencedError:
            return
        except sluice.errors.EndOfStreamError:
            break
        had.append(step.number)
        step.release()
    expect(had == [0, 1, 2, 3, 4], f"it came to the end with the steps {had}, and was not fenced")

"""A reader is fenced if another has taken its steps, also if a rewind discards the last of them."""

import sluice
from lab import Lab, declaration, expect, filled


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

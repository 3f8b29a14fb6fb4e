"""An import that follows a rewind is refused, if consumers would not be told of that."""

from lab import Lab, expect
from lab.models import hours
from sluice.errors import RewoundError

GROUP = {"consumers": {"analysis": 1}}


def test_rewind_before_import_is_never_told(lab: Lab, trigger: bool) -> None:
    counted: list[int] = []  # The analysis keeps this on disk.

    first = lab.up(name="job-1")
    hours(first, range(8), **GROUP).close()  # Its checkpoint is after step 3.
    for step in first.connect().reader("ocean", "analysis"):
        counted.append(step.number)
        step.release()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    load, rewind = ("import", "--from", "saved", "--keep-open"), ("rewind", "ocean", 4)
    if trigger:
        second.sluice(*rewind).must()
        late = second.sluice(*load)
        expect(late.code == 1 and "was rewound to step 4 before the import" in late.err, late)
        second = lab.up(name="job-3")
    second.sluice(*load).must()
    second.sluice(*rewind).must()
    second.sluice(*load).must()  # A repeat is no late import.
    hours(second, range(4, 10), **GROUP).close()
    reader = second.connect().reader("ocean", "analysis")
    while True:
        try:
            for step in reader:
                counted.append(step.number)
                step.release()
            break
        except RewoundError as error:
            counted = [number for number in counted if number < (error.step or 0)]

    expect(counted == list(range(10)), f"it counted {counted}")

"""If a job rewinds before it imports, both commands succeed, but no consumer is told of the rewind,
so it counts the repeated steps twice.

Trigger: two lines of a job script in the wrong order. docs/export.md asks only that the import
comes before the model's writers, and the rewind before the model. The analysis had kept up, so the
export has none of the discarded steps, and nothing conflicts. The import also drops the stream's
attempts and freed steps without a word, so results that are named by attempt sort wrongly.
Cause: src/core/rules/imports.cpp (LearnProgress) notes that the group had reached step 8, in a
stream that has been rewound to 4, and never calls LeaveBehind. MayTake has refused the record,
since the attempt is not 0.
"""

from lab import Lab, expect, open_bug
from lab.models import hours
from sluice.errors import RewoundError

GROUP = {"consumers": {"analysis": 1}}


@open_bug("rewind_before_import_is_never_told")
def test_rewind_before_import_is_never_told(lab: Lab, trigger: bool) -> None:
    counted: list[int] = []  # The analysis keeps this on disk.

    first = lab.up(name="job-1")
    hours(first, range(8), **GROUP).close()  # Its checkpoint is after step 3.
    for step in first.connect().reader("ocean", "analysis"):
        counted.append(step.number)
        step.release()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    commands = [("import", "--from", "saved", "--keep-open"), ("rewind", "ocean", 4)]
    codes = [second.sluice(*words).code for words in (commands[::-1] if trigger else commands)]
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

    expect(
        counted == list(range(10)) or any(codes), f"both exited with 0, and it counted {counted}"
    )

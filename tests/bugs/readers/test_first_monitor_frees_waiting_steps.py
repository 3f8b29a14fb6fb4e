"""A monitor that subscribes before the analysis frees the unread steps that were waiting for that.

Trigger: the model names no consumers, and somebody looks at the run with `max_lag`, `every` or
`arrays` while the analysis is still in the queue. Acknowledged steps that nobody has read are freed
at once. The analysis then subscribes without an error, and ends cleanly without them.
Cause: `NobodyAnswersFor` in src/core/steps/groups.cpp. Any subscriber whose first step is early
enough answers for a step, whether or not it takes the step, and whether or not it may skip it.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug(
    "first_monitor_frees_waiting_steps",
    "first_thin_subscriber_frees_unread_steps",
    "thin_archive_frees_waiting_steps",
)
def test_first_monitor_frees_waiting_steps(lab: Lab, trigger: bool) -> None:
    client = lab.up().connect()
    with client.writer("s") as model:
        for number in range(6):
            model.put(number, filled(8), declaration(8, consumers={}))
    if trigger:
        error_of(lambda: client.subscribe("s", "monitor", max_lag=1))  # It may be refused.
    client.subscribe("s", "analysis", from_oldest=True)
    read = []
    for step in client.reader("s", "analysis"):
        read.append(step.number)
        step.release()
    expect(read == list(range(6)), f"of six steps that nobody had read, the analysis got {read}")

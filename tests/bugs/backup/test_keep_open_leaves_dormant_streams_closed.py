"""`import --keep-open` opens the dormant members of an ensemble too."""

from concurrent.futures import ThreadPoolExecutor

from lab import Lab, error_of, expect
from lab.models import put
from sluice.errors import EndOfStreamError, NotYetError


def test_keep_open_leaves_dormant_streams_closed(lab: Lab, trigger: bool) -> None:
    members = [f"member-{number}" for number in range(400 if trigger else 40)]
    first = lab.up("--nodes", 3, name="job-1")
    before = first.connect()

    def live_and_be_read(member: str) -> None:
        with before.writer(member) as model:
            put(model, 0, 1, consumers={"g": 1})
        for step in before.reader(member, "g"):
            step.release()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(live_and_be_read, members))
    first.sluice("export", "--to", "saved").must()

    second = lab.up("--nodes", 3, name="job-2")
    second.sluice("import", "--from", "saved", "--keep-open").must()
    after = second.connect()

    def has_ended(member: str) -> bool:
        error = error_of(after.reader(member, "g", timeout=2).next)
        assert isinstance(error, EndOfStreamError | NotYetError), error
        return isinstance(error, EndOfStreamError)

    with ThreadPoolExecutor(20) as pool:
        ended = sum(pool.map(has_ended, members[:20]))
    expect(ended == 0, f"{ended} of 20 readers ended before their model had begun")

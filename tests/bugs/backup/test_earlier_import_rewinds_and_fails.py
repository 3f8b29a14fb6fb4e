"""A restore by release 0.4.0 that the nodes refuse leaves the news of a loss as it is."""

from lab import MIB, Lab, error_of, expect, noise, program_of, run
from lab.scripted import reboot
from sluice.errors import DataLostError, RewoundError


def test_earlier_import_rewinds_and_fails(lab: Lab, trigger: bool) -> None:
    old = program_of("0.4.0")
    cluster = lab.up(program=old)
    cluster.sluice("subscribe", "s", "plots").must()  # Its record has changed since that release.
    cluster.put(0, noise(MIB))
    run(old, "export", "--cluster", cluster.folder, "--to", "saved").must()
    cluster.upgrade()
    cluster.await_protected()
    reboot(cluster)

    if trigger:
        refused = run(old, "import", "--cluster", cluster.folder, "--from", "saved", "--restore")
        assert refused.code == 1, refused
        expect("Rewound" not in refused.text and "0.5.0 or earlier" in refused.err, refused)
    reader = cluster.connect().reader("s", "consumers")
    expect(isinstance(error_of(reader.next), DataLostError), "the reader was not told of step 0")
    cluster.sluice("import", "--from", "saved", "--restore").must()
    assert isinstance(error_of(reader.next), RewoundError)
    assert reader.next().number == 0

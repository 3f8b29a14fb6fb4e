"""If a forgotten stream's name is used again, `import --restore` puts the old stream's discarded
steps in place of the new one's, and exits with 0.

Trigger: a long-lived cluster with one backup folder. A member's run is rewound and abandoned,
`sluice forget` makes its name new, and a later run takes the name and is exported. After a reboot,
the restore gives readers the abandoned run's values, although the folder has the right ones.
Cause: src/archive/stream_record.cpp (Update) takes the new stream for the old one, whose `rewound`
entries stay as awaiting a choice, since the new record has no such rewind.
src/archive/rewound_steps.cpp (TakeRewound) then overwrites the saved steps.
"""

from lab import Lab, expect, open_bug
from lab.scripted import data, reboot


@open_bug("restore_prefers_forgotten_streams_steps")
def test_restore_prefers_forgotten_streams_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    cluster.put(0, b"abandoned")
    cluster.sluice("export", "s", "--to", "earlier").must()
    cluster.sluice("rewind", "s", 0).must()
    cluster.sluice("export", "s", "--to", "earlier").must()
    with cluster.connect() as client:
        for member in range(600):  # So that the stream goes dormant.
            client.close_stream(f"member-{member}")
    cluster.sluice("forget").must()

    cluster.put(0, data(0))
    folder = "earlier" if trigger else "another"
    if cluster.sluice("export", "s", "--to", folder).code != 0:
        assert trigger
        return  # A refusal loses nothing.
    reboot(cluster)
    cluster.sluice("import", "--from", folder, "--restore").must()
    cluster.sluice("next", "s", "--consumer", 0)
    cluster.sluice("confirm", "s", "--consumer", 0).must()
    got = cluster.get(0)
    expect(got.out == data(0), f"step 0 is not the one that was lost: {got}")

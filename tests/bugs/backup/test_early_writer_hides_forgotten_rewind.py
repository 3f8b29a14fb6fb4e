"""If the model opens its writer before the import, steps that were read in the last job can be put
and delivered a second time.

Trigger: a stream that was once rewound, a next job whose model opens before the import has begun,
and a restart from an older checkpoint with no rewind. The import exits with 0. The put should fail
with `already_freed`, as it does in the right order, but the consumer gets step 2 again with no
`rewound`.
Cause: src/core/rules/imports.cpp (MayTake) drops the whole saved record, in silence, if a writer is
attached.
"""

from lab import Lab, declaration, error_of, expect, filled, open_bug


@open_bug("early_writer_hides_forgotten_rewind")
def test_early_writer_hides_forgotten_rewind(lab: Lab, trigger: bool) -> None:
    first = lab.up(name="job-1")
    client = first.connect()
    client.writer("s").put(0, filled(8), declaration(8))
    client.rewind("s", 0)
    with client.writer("s") as model:
        for step in range(5):
            model.put(step, filled(8), declaration(8))
    reader = client.reader("s", "g")
    for step in range(4):
        reader.open(step).release()
    first.sluice("export", "--to", "saved").must()

    second = lab.up(name="job-2")
    client = second.connect()
    early = client.writer("s") if trigger else None
    if second.sluice("import", "--from", "saved", "--keep-open").code != 0:
        assert trigger
        return
    refused = error_of(lambda: (early or client.writer("s")).put(2, filled(8, 2), declaration(8)))
    expect(
        refused is not None,
        f"a step that was released is due again: the cluster has {second.steps()}",
    )

"""A rewind takes back the steps that it has discarded, and none that only have their numbers."""

import pytest
from following import Archiver, Model, reducing

from lab import Cluster, Lab, declaration, filled
from lab.full_disk import FullDisk


def finished_run(lab: Lab, *options: object) -> Model:
    model = Model(lab.up("--nodes", 3, name="first"))
    model.put(*range(6))
    model.writer.close()
    Archiver(lab, *options).finish()
    return model


def test_rewind_of_refused_run_takes_back_nothing(lab: Lab) -> None:
    earlier = finished_run(lab)
    other = Model(lab.up("--nodes", 3, name="second"))
    other.put(0)
    Archiver(lab).finish(1)
    other.restart(0)
    other.put(0)
    other.writer.close()
    Archiver(lab).finish(1)
    earlier.check()


@pytest.mark.parametrize("options", [[], ["--replace"]])
def test_rewind_of_next_job_spares_earlier_jobs(lab: Lab, options: list[str]) -> None:
    model = finished_run(lab)
    model.move_to(lab.up("--nodes", 3, name="second"))
    archiver = Archiver(lab, *options)
    model.put(6, 7, 8)
    model.await_release()
    model.cluster.sluice("rewind", "s", 0).must()
    model.forget(6)
    model.move_to(model.cluster)
    model.put(6, 7)
    model.writer.close()
    archiver.finish()
    model.check()


def test_next_job_goes_on_from_checkpoint_inside_period(lab: Lab) -> None:
    model = finished_run(lab, *reducing(4))
    model.move_to(lab.up("--nodes", 3, name="second"))
    archiver = Archiver(lab, *reducing(4), "--replace")
    for checkpoint in 5, 2:
        model.restart(checkpoint)
        model.put(*range(checkpoint, 9))
        model.await_release()
    model.writer.close()
    archiver.finish()
    model.check_periods(model.periods(4))


def test_old_export_does_not_repeat_its_rewind(lab: Lab) -> None:
    model = finished_run(lab)
    model.restart(2)
    model.put(2)
    model.cluster.sluice("export", "--to", "saved").must()
    model.put(3, 4)
    model.writer.close()
    Archiver(lab).finish()
    second = lab.up("--nodes", 3, name="second")
    second.sluice("import", "--from", "saved").must()
    model.move_to(second)
    model.restart(5)
    model.put(5)
    model.writer.close()
    Archiver(lab).finish()
    model.check()


@pytest.mark.parametrize("is_its_own", [True, False])
def test_rewind_after_salvage(lab: Lab, is_its_own: bool) -> None:
    earlier = None if is_its_own else finished_run(lab)
    disk = FullDisk(lab)
    nodes = disk.start(lab.nodes(3))
    model = Model(nodes)
    if is_its_own:
        archiver = Archiver(lab)
    model.put(0)
    if is_its_own:
        model.await_release()
    disk.fill(nodes)  # So the reboot forgets the later releases, and step 1 is in doubt.
    model.put(1, 2, 3)
    if is_its_own:
        model.await_release()
        archiver.kill()
    model.put(4)
    disk.reboot(nodes)
    nodes.await_protected()
    model.client = nodes.connect()
    model.restart(2)
    model.put(2)
    model.writer.close()
    if is_its_own:
        Archiver(lab).finish(6)
        nodes.sluice("confirm", "s", "--group", "archive", "--consumer", 0).must()
    archiver = Archiver(lab)
    archiver.finish(0 if is_its_own else 1)
    assert is_its_own or "give --replace" in archiver.said()
    (earlier or model).check()


def rewound_other_run(lab: Lab, cluster: Cluster) -> Model:
    other = Model(cluster)
    other.attempt = 7  # So that its values differ.
    other.put(*range(4))
    archiver = Archiver(lab, to="other")
    other.await_release()
    archiver.kill()
    other.restart(2)
    other.put(2)
    other.writer.close()
    return other


def check_only_own_folder_is_rewound(lab: Lab, earlier: Model, other: Model) -> None:
    for refusals in 1, 2:
        archiver = Archiver(lab)
        archiver.finish(1)
        assert archiver.said().count("--replace") == refusals
        earlier.check()
    Archiver(lab, to="other").finish()
    other.check("other")


def test_archive_of_another_run_is_rewound(lab: Lab) -> None:
    """What a group has read into one folder gives its rewinds no right to another."""
    earlier = finished_run(lab)
    other = rewound_other_run(lab, lab.up("--nodes", 3, name="second"))
    check_only_own_folder_is_rewound(lab, earlier, other)


def test_archive_of_forgotten_run_is_not_rewound(lab: Lab) -> None:
    earlier = finished_run(lab)
    client = earlier.client
    others = 0
    while any(stream.name == "s" for stream in client.status().streams):  # Until it is dormant.
        assert others < 20_000, "the stream does not go dormant"
        for number in range(others, others + 100):
            with client.writer(f"other-{number}") as writer:
                writer.put(0, filled(4, 0), declaration(4))
            client.reader(f"other-{number}", "g").release(0)
        others += 100
    earlier.cluster.sluice("forget").must()
    check_only_own_folder_is_rewound(lab, earlier, rewound_other_run(lab, earlier.cluster))

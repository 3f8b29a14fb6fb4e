"""An archive frees no step that another folder or program is due, or that a mistake leaves out."""

import time
from pathlib import Path

import pytest
from following import Archiver, Model, opened

import sluice
from lab import Lab, wait_until


def closed_after(model: Model, *steps: int) -> None:
    model.move_to(model.cluster)
    model.put(*steps)
    model.writer.close()


def test_group_stays_with_its_folder(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3))
    closed_after(model, 0, 1)
    Archiver(lab).finish()
    closed_after(model, 2)
    Archiver(lab, to="mistyped").finish(1)
    Path("out").rename("moved")
    Archiver(lab, to="moved").finish()
    model.check("moved")

    closed_after(model, 3)
    Archiver(lab, "--take-over", to="next").finish()
    assert list(opened("next").step) == [3]
    closed_after(model, 4)
    Archiver(lab, to="moved").finish(1)
    assert model.cluster.steps() == [4]


def test_run_that_begins_anew_may_have_another_folder(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3))
    closed_after(model, 0, 1)
    Archiver(lab).finish()
    model.restart(0)
    closed_after(model, 0)
    Archiver(lab, to="second").finish()
    model.check("second")
    Archiver(lab, "--take-over").finish(1)
    assert list(opened().time) == [0, 1]


def test_archive_refuses_group_of_one_rank_that_has_read(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), consumers={})
    model.client.subscribe("s", "maps")
    closed_after(model, 0, 1)
    model.client.reader("s", "maps").next().release()
    Archiver(lab, "--group", "maps").finish(1)
    assert model.cluster.steps() == [1]


def test_thin_archive_spares_the_backlog_of_an_idle_cluster(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), consumers={})
    closed_after(model, 0, 1)
    time.sleep(1)  # The backlog's age must not be that of the ledger's last entry.
    Archiver(lab, "--every", 2).finish(1)
    assert model.cluster.steps() == [0, 1]
    model.cluster.sluice("subscribe", "s", "archive", "--from-oldest").must()
    Archiver(lab, "--every", 2).finish()
    assert (list(opened().step), model.cluster.steps()) == ([0], [])


def test_archive_names_steps_that_others_have_released(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), consumers={"analysis": 1})
    closed_after(model, *range(6))
    model.client.reader("s", "analysis").release(4)
    archiver = Archiver(lab)
    archiver.finish(1)
    assert "Missed 5 steps of stream 's', from step 0 to step 4" in archiver.said()
    closed_after(model, 6, 7, 8)
    model.client.reader("s", "archive").release(7)
    Archiver(lab, "--accept-missed-before", 5).finish(1)
    assert "Missed 1 step of stream 's', from step 7 to step 7" in archiver.said()
    assert archiver.said().count("Missed") == 2


@pytest.mark.parametrize("mistake", [["--every", 10], ["--arrays", "time,smal"], ["--arrays", "x"]])
def test_mistyped_filter_frees_nothing_though_the_model_waits(
    lab: Lab, mistake: list[object]
) -> None:
    cluster = lab.up("--nodes", 3)
    model = Model(cluster, {"time": ()}, queue_limit=1)
    archiver = Archiver(lab, *mistake)
    model.put(1)
    layout = sluice.Declaration([sluice.Array("time", "float32", ())], **model.declared)

    def is_told() -> bool:
        with pytest.raises(sluice.errors.BackpressureError):
            model.writer.put(11, model.fields(11, 0), layout, timeout=3)
        return "--trust-filters" in archiver.said()

    wait_until(is_told, "the archive to name its doubt")
    assert model.client.observer("s").steps() == [1]
    archiver.kill()
    Archiver(lab, *mistake, "--trust-filters")
    model.put(11)


def test_steps_before_the_first_multiple_yield_to_the_model(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3), queue_limit=1)
    archiver = Archiver(lab, "--every", 3)
    closed_after(model, *range(1, 8))
    archiver.finish()
    assert (list(opened().step), model.cluster.steps()) == ([3, 6], [])


def test_lease_of_another_host_lapses(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3))
    archiver = Archiver(lab, parts=0)
    elsewhere = lab.spawn("unshare", "--pid", "--fork", "--kill-child", *archiver.command)
    model.put(0)
    model.await_release()
    elsewhere.kill()
    elsewhere.wait()
    closed_after(model, 1)
    Archiver(lab, "--wait", 5).finish(75)
    Archiver(lab).finish()
    model.check()


def test_purged_chunk_is_not_made_anew(lab: Lab) -> None:
    model = Model(lab.up("--nodes", 3))
    closed_after(model, 0)
    Archiver(lab).finish()
    Path("out/small/0.0.0").rename("purged")
    closed_after(model, 1)
    Archiver(lab).finish(6)
    assert not Path("out/small/0.0.0").exists()
    Path("purged").rename("out/small/0.0.0")
    Archiver(lab).finish()
    model.check()

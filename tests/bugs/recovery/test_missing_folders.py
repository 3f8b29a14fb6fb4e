"""After a power cut, more nodes than the parity covers start with unmounted folders."""

import ctypes
import json
import time
from collections.abc import Iterable

import pytest

from lab import MIB, SLUICE, Lab, Nodes, declaration, eventually, expect, filled, noise
from sluice import errors

ALL = (0, 1, 2)
LATE = (1, 2)
DATA_LOST = 6
RETRY_LATER = 75


def await_all(cluster: Nodes) -> None:
    cluster.await_status(
        lambda now: (
            now["quorum"]
            and sum(n["up"] and n["state"] == "up" for n in now["nodes"]) == len(cluster.running())
        )
    )


def start(lab: Lab, *init: object) -> Nodes:
    cluster = lab.nodes(3, "--flash", "400MiB", init=init)
    cluster.start_all()
    return cluster


def await_disk_of_node_0(cluster: Nodes) -> None:
    copy = cluster.state_folder(0) / "ledger/ledger.copy"
    cluster.sluice("rewind", "a-marker", 0).must()
    assert eventually(lambda: copy.exists() and b"a-marker" in copy.read_bytes())


def leave_node_0_behind(cluster: Nodes) -> None:
    await_disk_of_node_0(cluster)
    cluster.power_off(0)
    cluster.await_status(lambda now: now["nodes"][0]["state"] == "dead")


def miss_reboot(cluster: Nodes) -> None:
    """For node 0, which is down."""
    cluster.power_off(*LATE)
    for node in LATE:
        cluster.start(node)
    await_all(cluster)


def put_on_flash(cluster: Nodes, *options: object) -> None:
    """Steps 0 to 4 of "s", all but the first on flash."""
    for step in range(5):
        cluster.put(step, noise(MIB, step), *options)
    writer = cluster.connect().writer("fill")
    for step in range(40):
        writer.put(step, filled(2 * MIB), declaration(2 * MIB))
    cluster.await_status(
        lambda now: all(
            one["flash_bytes"] >= MIB * (2 if len(cluster.running()) == 2 else 1.5)
            for one in now["buffers"]
            if one["stream"] == "s" and one["step"] > 0
        )
    )
    cluster.sluice("rewind", "fill", 0).must()  # Waits for the disks.


def swap_folder(cluster: Nodes, node: int) -> None:
    """Its own for the one beneath the mount point, or the other way."""
    folder = cluster.state_folder(node)
    other, parked = folder.with_suffix(".other"), folder.with_suffix(".parked")
    other.mkdir(mode=0o700, exist_ok=True)
    folder.rename(parked)
    other.rename(folder)
    parked.rename(other)


def reboot(cluster: Nodes, swapped: Iterable[int], started: Iterable[int] = ALL) -> None:
    cluster.power_off(*cluster.running())
    for node in swapped:
        swap_folder(cluster, node)
    for node in started:
        cluster.start(node)


def restart_swapped(cluster: Nodes, node: int) -> None:
    cluster.power_off(node)
    swap_folder(cluster, node)
    cluster.start(node)


def unreadable(cluster: Nodes, steps: Iterable[int] = range(1, 5)) -> list[int]:
    return [step for step in steps if not cluster.gives(step, noise(MIB, step))]


def spill_files(lab: Lab) -> set[str]:
    """But for the drafts of writes that a power cut interrupted, which the next start removes."""
    files = lab.folder.glob("*/*-flash*/segment-*")
    return {f"{one.parent.name}/{one.name}" for one in files}


def test_calls_name_the_missing_folders(lab: Lab) -> None:
    """Nothing is served or deleted, and all goes on when one of the two is back."""
    cluster = start(lab)
    put_on_flash(cluster)
    cluster.power_off(*ALL)
    files = spill_files(lab)
    reboot(cluster, LATE)
    cluster.await_refusal(*LATE)
    for command in ("get s 2 --consumer 0 -o -", "rewind s 0", "recover"):
        told = cluster.sluice(*command.split(), "--wait", 3)
        named = all(f"node {node} ('{cluster.state_folder(node)}'" in told.err for node in LATE)
        expect(told.code == RETRY_LATER and named, told)
    expect(str(cluster.state_folder(1)).encode() in cluster.sluice("status").out, "not in status")
    expect(files and spill_files(lab) >= files, "files were deleted")
    restart_swapped(cluster, 1)
    expect(not unreadable(cluster), "steps on flash are gone")


def test_old_release_frees_brought_step(lab: Lab) -> None:
    """A script's release of what it read before a rewind frees no step of the new attempt."""
    cluster = start(lab)
    for step in range(2):
        cluster.put(step, b"old")
    assert cluster.gives(1, b"old")
    leave_node_0_behind(cluster)
    cluster.sluice("rewind", "s", 0).must()
    put_on_flash(cluster, "--attempt", 1)
    reboot(cluster, LATE)
    cluster.await_refusal(*LATE)
    assert cluster.sluice("release", "s", 1, "--consumer", 0, "--wait", 2).code == RETRY_LATER
    reboot(cluster, LATE)
    await_all(cluster)
    expect(1 in cluster.steps(), "the new step 1 was freed, and nobody has read it")


def test_rewind_beside_true_folders_is_undone(lab: Lab) -> None:
    """A model's rewind at its start neither takes effect beside wrong folders nor costs a step."""
    cluster = start(lab)
    leave_node_0_behind(cluster)
    miss_reboot(cluster)
    put_on_flash(cluster)
    reboot(cluster, LATE)
    cluster.await_refusal(*LATE)
    expect(cluster.sluice("rewind", "s", 0, "--wait", 2).code == RETRY_LATER, "it was rewound")
    reboot(cluster, LATE)
    expect(not unreadable(cluster), "steps on flash are gone")


@pytest.mark.parametrize("swapped", [LATE, ALL])
def test_a_rewind_after_an_accepted_loss_is_not_undone(lab: Lab, swapped: tuple[int, ...]) -> None:
    """The true folders have the longer history, and return with node 0's or without."""
    cluster = start(lab)
    leave_node_0_behind(cluster)
    miss_reboot(cluster)
    put_on_flash(cluster)
    reboot(cluster, LATE)
    cluster.accept_loss(*LATE)
    cluster.sluice("rewind", "s", 0).must()
    cluster.await_protected(3)
    reboot(cluster, swapped)
    cluster.await_status(lambda now: now["quorum"] or "Mount them" in now["awaiting"])
    expect(not cluster.gives(2, noise(MIB, 2), wait=3), "step 2 has come back")
    cluster.sluice("recover", "--accept-loss").must()
    expect(not cluster.gives(2, noise(MIB, 2), wait=3), "step 2 has come back")
    cluster.await_protected(3)


def test_true_folders_stay_withheld(lab: Lab) -> None:
    """Once wrong folders have taken the place of two, the cluster says that it waits for those."""
    cluster = start(lab)
    put_on_flash(cluster)
    for node in LATE:
        restart_swapped(cluster, node)
        cluster.await_protected(3)
    for step in range(20):
        cluster.put(step, noise(4 * MIB, step), stream="new")
    cluster.await_status(
        lambda now: (
            now["protected"]
            and any(one["stream"] == "new" and one["flash_bytes"] for one in now["buffers"])
        )
    )
    reboot(cluster, LATE)
    cluster.await_refusal(*LATE)
    reboot(cluster, LATE)
    expect(not unreadable(cluster), "steps on flash are gone")


@pytest.mark.parametrize("one_is_down", [True, False])
def test_second_salvage_revives_released_step(lab: Lab, one_is_down: bool) -> None:
    """A released step stays so, whichever folders are missing at the reboots around its release."""
    cluster = start(lab)
    put_on_flash(cluster)
    reboot(cluster, (0, 2))
    cluster.await_refusal(0, 2)
    assert cluster.sluice("release", "s", 1, "--consumer", 0, "--wait", 2).code == RETRY_LATER
    restart_swapped(cluster, 2)  # Node 0 goes on with the wrong folder.
    assert not unreadable(cluster)
    if one_is_down:
        cluster.await_protected(3)
        cluster.power_off(2)
    cluster.release(1).must()
    reboot(cluster, (0, 1))  # It lacks both folders that are sure to have the release.
    cluster.await_refusal(0, 1)
    reboot(cluster, (1,))
    expect(not unreadable(cluster, (2, 3, 4)), "the other steps should be back")
    expect(1 not in cluster.steps(), "the released step is back")


def test_vouch_for_emptied_stream(lab: Lab) -> None:
    """No step returns to a stream that only the missing folders saw emptied."""
    cluster = start(lab)
    put_on_flash(cluster)
    cluster.power_off(0)
    for step in range(5):
        cluster.release(step).must()
    reboot(cluster, LATE)
    cluster.await_refusal(*LATE)
    for node in LATE:
        restart_swapped(cluster, node)
        cluster.await_protected(3)
        expect(cluster.steps() == [], "released steps are back")


def test_consent_in_advance_waits_and_deletes_no_file(lab: Lab) -> None:
    """Not even if the model then rewinds, and the folders return."""
    cluster = start(lab, "--accept-loss-after", "6s")
    assert json.loads(cluster.file.read_text())["accept_loss_after"] == "6s"
    put_on_flash(cluster)
    cluster.power_off(*ALL)
    files = spill_files(lab)
    began = time.monotonic()
    reboot(cluster, LATE)
    expect(cluster.get(2).code == DATA_LOST and time.monotonic() - began > 6, "it did not wait")
    cluster.sluice("rewind", "s", 0).must()
    for node in LATE:
        cluster.await_protected(3)
        restart_swapped(cluster, node)
    expect(cluster.await_protected(3)["keeps_lost_files"], "status does not say so")
    expect(files and spill_files(lab) >= files, "files were deleted")
    cluster.sluice("forget").must()
    cluster.await_status(lambda now: not any(node["flash_used"] for node in now["nodes"]))


def test_no_cluster_is_founded_anew_over_a_known_one(lab: Lab) -> None:
    """Every node starts with an empty folder, and later with its own."""
    cluster = start(lab)
    put_on_flash(cluster)
    founding = cluster.status()["founding"]
    reboot(cluster, ALL)
    cluster.await_refusal(*ALL)
    told = cluster.sluice("rewind", "s", 0, "--wait", 8)
    expect(told.code == RETRY_LATER and str(cluster.state_folder(2)) in told.err, told)
    reboot(cluster, ALL)
    expect(not unreadable(cluster) and cluster.status()["founding"] == founding, "steps are gone")


def test_python_accepts_a_loss(lab: Lab) -> None:
    """The call does nothing to a cluster that serves, and gives up no majority."""
    cluster = start(lab)
    put_on_flash(cluster)
    client = cluster.connect()
    founding = client.status().founding
    client.accept_loss()
    reboot(cluster, (), started=(0,))
    with pytest.raises(errors.UnavailableError, match="nodes 1, 2"):
        client.accept_loss(timeout=4)
    reboot(cluster, ())
    expect(not unreadable(cluster), "steps on flash are gone")

    reboot(cluster, LATE)
    cluster.await_refusal(*LATE)
    assert list(client.status().missing_nodes) == list(LATE)
    client.accept_loss()
    expect(client.status().founding != founding, "it is the same founding")
    expect(cluster.get(2).code == DATA_LOST, "the loss is not reported")


def test_c_accepts_a_loss(lab: Lab) -> None:
    cluster = start(lab)
    cluster.put(0, b"lost")
    await_disk_of_node_0(cluster)
    reboot(cluster, LATE)
    cluster.await_refusal(*LATE)
    library = ctypes.CDLL(str(SLUICE.parent.parent / "lib/libsluice.so"))
    client = ctypes.c_void_p()
    patience = ctypes.c_int64(60_000)
    assert library.sluice_connect(bytes(cluster.file), patience, ctypes.byref(client)) == 0
    expect(library.sluice_accept_loss(None, ctypes.c_int64(0)) != 0, "it took a null client")
    expect(library.sluice_accept_loss(client, patience) == 0, "the call failed")
    library.sluice_client_free(client)
    expect(cluster.status()["quorum"] and cluster.get(0).code == DATA_LOST, "it did not go on")

"""Only what is proven gone, or in doubt after a salvage, is `data_lost`.

One bit of a restarted node's `Introduce` changes on its way, past TCP's checksum. That message has
none of its own, so its receiver takes the sender for a node of another founding, and
`Enrolment::MeetForeigners` puts that into the ledger. Every stream that began above step 0 is then
said to have lost its beginning.
"""

from pathlib import Path

import pytest

from lab import KIB, THREE, Lab, Nodes, declaration, error_of, eventually, expect, filled, run


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def start_with_fault(lab: Lab) -> tuple[Nodes, Path]:
    """See damage_founding.cpp for the file."""
    library, fault = lab.folder / "fault.so", lab.folder / "fault"
    source = Path(__file__).with_name("damage_founding.cpp")
    run("c++", "-shared", "-fPIC", source, "-o", library).must()
    cluster = lab.nodes(3)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("FAULT", str(fault))
        cluster.start_all()
    return cluster, fault


def test_damaged_introduction_invents_founding(lab: Lab, trigger: bool) -> None:
    cluster, fault = start_with_fault(lab)
    model = cluster.connect().writer("s")
    model.put(1, filled(KIB), declaration(KIB))
    founding = varint(int(cluster.status()["founding"], 16))

    cluster.kill(2)
    if trigger:  # Its address and its port come just before.
        fault.write_bytes(cluster.address(2).encode() + varint(7000) + founding[:3])
    cluster.start(2)
    assert eventually(lambda: not fault.exists())
    cluster.await_status(lambda now: now["protected"] or now["may_lack_streams"])
    cluster.reaches(lambda now: now["may_lack_streams"], 5)

    error = error_of(cluster.connect().reader("s", "g").next)
    expect(error is None, f"nothing was lost, but a reader gets {error!r}")


def test_damaged_pulse_sends_node_back(lab: Lab, trigger: bool) -> None:
    """A pulse's era changes in the same way."""
    cluster, fault = start_with_fault(lab)
    cluster.put(0, b"kept")
    founding = varint(int(cluster.status()["founding"], 16))

    def logged(*words: str) -> bool:
        return any(word in cluster.log_file(node).read_text() for node in THREE for word in words)

    def has_damaged_a_pulse() -> bool:
        if not fault.exists():
            draft = fault.with_name("draft")
            draft.write_bytes(founding + b"\x80")  # So every era begins.
            draft.rename(fault)
        return logged("put back", "damaged on its way")

    assert not trigger or eventually(has_damaged_a_pulse)
    fault.unlink(missing_ok=True)
    expect(not logged("put back"), "a node gave up its ledger")
    cluster.await_protected(3)
    assert cluster.gives(0, b"kept")

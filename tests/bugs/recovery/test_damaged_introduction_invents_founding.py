"""Only what is proven gone, or in doubt after a salvage, is `data_lost`.

One bit of a restarted node's `Introduce` changes on its way, past TCP's checksum. That message has
none of its own, so its receiver takes the sender for a node of another founding, and
`Enrolment::MeetForeigners` puts that into the ledger. Every stream that began above step 0 is then
said to have lost its beginning.
"""

from pathlib import Path

import pytest

from lab import KIB, Lab, declaration, error_of, eventually, expect, filled, run


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def test_damaged_introduction_invents_founding(lab: Lab, trigger: bool) -> None:
    library, fault = lab.folder / "fault.so", lab.folder / "fault"
    source = Path(__file__).with_name("damage_founding.cpp")
    run("c++", "-shared", "-fPIC", source, "-o", library).must()
    cluster = lab.nodes(3)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("FAULT", str(fault))
        cluster.start_all()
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

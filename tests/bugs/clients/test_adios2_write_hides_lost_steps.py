"""After a reboot, an ADIOS2 `Write` without `FirstStep` keeps the news of lost steps."""

from lab import Lab, expect
from lab.adios import adios


def steps(*values: int) -> str:
    return ";".join(f"begin; put a 1 0 {value}; end" for value in values)


def test_adios2_write_hides_lost_steps(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    assert adios(f"write s; {steps(1, 2, 3)}; close") == []
    if trigger:
        cluster.reboot()
        cluster.await_status(lambda now: now["quorum"])

    written = adios(f"write s; {steps(7, 8)}; close")
    read = adios("read s; all a; close", OpenTimeoutSecs=10)
    is_told = "failed" in written or "failed" in read
    expect(is_told or "1" in read, f"steps 1, 2 and 3 are gone untold: the reader got {read}")

    assert adios(f"write s; {steps(7, 8)}; close", FirstStep=0) == []
    assert adios("read s; all a; close", OpenTimeoutSecs=10)[:2] == ["7", "8"]

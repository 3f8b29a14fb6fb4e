"""`sluice put` waits for a named pipe for as long as its writer takes."""

from lab import SLUICE, Lab, expect, run


def test_put_gives_up_on_named_pipe(lab: Lab, trigger: bool) -> None:
    cluster = lab.up()
    script = f"""mkfifo out
        {SLUICE} put s 0 --participant 0 --offset 0 --wait 2s {"out" if trigger else "<(cat out)"} &
        sleep 5
        {SLUICE} declare s 0 --bytes 5 --participants 1 --consumers 1
        timeout 10 sh -c 'printf hello > out' && wait"""
    expect(run("bash", "-c", script).code == 0, "the model hangs, since nobody reads its pipe")
    assert cluster.gives(0, b"hello")

"""`sluice put` waits for each of its pipes only in its turn."""

from lab import SLUICE, Lab, expect, run


def test_put_awaits_second_pipe_first(lab: Lab, trigger: bool) -> None:
    lab.up()
    script = f"""mkfifo head
        {SLUICE} declare s 0 --bytes 8 --participants 1 --consumers 1
        timeout 9 sh -c 'printf head > head; printf body' |
            timeout 8 {SLUICE} put s 0 --participant 0 --offset 0 --wait 3s \\
                {"head" if trigger else "<(cat head)"} -"""
    expect(run("bash", "-c", script).code == 0, "the put and the model wait for each other")

"""`sluice put` and its pipe's writer now wait for each other, where 0.4.0 puts the bytes.

Trigger: over 64 KiB go into the pipe before the model declares the step, whose size it knows only
then: 75 at every try. Or `put FIFO -`, where the model writes the named pipe first, as "end to end"
suggests: a hang that ignores `--wait`.
Cause: `Put::DrainPipes` (apps/data_commands.cpp) awaits the first inherited pipe's bytes, and room,
before it reads anything. The manual tells of the first, but not of the second. Fix for that: await
each pipe when its turn comes.
"""

from lab import SLUICE, Lab, expect, open_bug, run


@open_bug("put_awaits_second_pipe_first")
def test_put_awaits_second_pipe_first(lab: Lab, trigger: bool) -> None:
    lab.up()
    script = f"""mkfifo head
        {SLUICE} declare s 0 --bytes 8 --participants 1 --consumers 1
        timeout 9 sh -c 'printf head > head; printf body' |
            timeout 8 {SLUICE} put s 0 --participant 0 --offset 0 --wait 3s \\
                {"head" if trigger else "<(cat head)"} -"""
    expect(run("bash", "-c", script).code == 0, "the put and the model wait for each other")

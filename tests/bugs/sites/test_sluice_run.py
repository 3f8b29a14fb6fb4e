"""`sluice run` on one host. tests/slurm shows that its name reaches other hosts."""

import signal
import subprocess
from pathlib import Path

import pytest

from lab import SLUICE, Lab, run

SHOW_NAME = ("printenv", "SLUICE_RUN")
pytestmark = pytest.mark.usefixtures("lab")


def test_each_launch_gets_a_new_name_and_is_told_it() -> None:
    launches = [run(SLUICE, "run", "--", *SHOW_NAME).must() for _ in range(5)]
    assert len({launch.text for launch in launches}) == 5
    for launch in launches:
        assert launch.err == f"sluice: this run is '{launch.text.strip()}'\n"


def test_an_inherited_name_is_replaced_unless_it_is_asked_for() -> None:
    inner = run(SLUICE, "run", "--name", "the job", "--", SLUICE, "run", "--", "env").must()
    assert "not the inherited 'the job'" in inner.err
    assert "RUN=the job" not in inner.text
    kept = run(SLUICE, "run", "--name", "a 'b'", "--", *SHOW_NAME, env={"SLUICE_RUN": "a 'b'"})
    assert (kept.code, kept.text) == (0, "a 'b'\n")
    assert "inherited" not in kept.err


@pytest.mark.parametrize("dashes", [["--"], []])
def test_the_command_gets_its_words_and_input_as_they_are(dashes: list[str]) -> None:
    words = ["--name", "", "[a,b]", "two words", "--", "-h", "status", "++", "$HOME", "--cluster"]
    script = 'printf "%s\\n" "$@"; cat'
    said = run(SLUICE, "run", *dashes, "sh", "-c", script, "-", *words, stdin=b"input").must()
    assert said.text.split("\n") == [*words, "input"]


def test_the_command_has_the_signals_that_it_would_have_had() -> None:
    masks = ("grep", "^Sig[BI]", "/proc/self/status")
    assert run("nohup", SLUICE, "run", "--", *masks).must().out == run("nohup", *masks).out


@pytest.mark.parametrize("sent", [signal.SIGTERM, signal.SIGUSR1, signal.SIGKILL])
def test_signals_and_exit_codes_are_the_commands(lab: Lab, sent: signal.Signals) -> None:
    script = "trap 'exit 7' USR1; echo ready; while :; do sleep 0.05; done"
    launch = lab.spawn(SLUICE, "run", "--", "sh", "-c", script, stdout=subprocess.PIPE)
    assert launch.stdout
    assert launch.stdout.readline()
    launch.send_signal(sent)
    assert launch.wait() == (7 if sent == signal.SIGUSR1 else -sent)


@pytest.mark.parametrize(
    ("words", "code", "message"),
    [
        (["--", "no-such-model"], 127, "no-such-model"),
        (["--", "./text"], 126, "Permission denied"),
        ([], 2, "COMMAND"),
        (["--name", "", "--", "touch", "ran"], 2, "empty"),
        (["--name", "n" * 256, "--", "touch", "ran"], 2, "bytes long"),
        (["--", "./sbatch", "job.sh"], 2, "before each launch"),
    ],
)
def test_a_launch_that_cannot_be_made_says_why(words: list[str], code: int, message: str) -> None:
    Path("text").touch()
    outcome = run(SLUICE, "run", *words)
    assert outcome.code == code
    assert message in outcome.err
    assert not Path("ran").exists()

"""`sluice run --archive` with a model that writes many dated files."""

from pathlib import Path

from lab import MIB, SLUICE, Lab, eventually, expect, run, wait_until

FILES = 100


def archives() -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"archive"]:
                found.append(process)
        except OSError:
            pass
    return found


def number(file: Path, name: str) -> int:
    return int(file.read_text().split(f"\n{name}:")[1].split()[0])


def test_each_dated_file_keeps_an_archive_running(lab: Lab, trigger: bool) -> None:
    """A launch's memory and processes do not grow with the files that it has finished."""
    cluster = lab.up("--memory", "320MiB")
    run("cc", Path(__file__).with_name("dated.c"), "-o", "model", "-lnetcdf").must()
    Path("rules").write_text("[his_*.nc]\n" + ("" if trigger else "stream = history\n"))
    linger = "touch written; until [ -e measured ]; do sleep 0.1; done"
    options = ["--netcdf-rules", "rules", "--archive", "out"]
    launch = lab.spawn(SLUICE, "run", *options, "--", "./model", FILES, 1 << 20, linger)
    wait_until(Path("written").exists, "the model's last file")
    cluster.await_status(lambda now: not now["buffers"])

    eventually(lambda: len(archives()) <= FILES // 4, 15)
    running = archives()
    threads = sum(number(each / "status", "Threads") for each in running)
    memory = sum(number(each / "status", "RssAnon") for each in running) * 1024
    Path("measured").touch()
    assert launch.wait(timeout=120) == 0
    expect(
        len(running) <= FILES // 4,
        f"{len(running)} idle archives have {threads} threads and {memory // MIB} MiB",
    )

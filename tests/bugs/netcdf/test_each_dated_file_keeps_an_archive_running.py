"""`sluice run --archive` with a model that writes many dated files."""

from pathlib import Path

from lab import MIB, SLUICE, Lab, eventually, expect, open_bug, run, wait_until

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


@open_bug("each_dated_file_keeps_an_archive_running")
def test_each_dated_file_keeps_an_archive_running(lab: Lab, trigger: bool) -> None:
    """A launch's memory and processes do not grow with the files that it has finished.

    With `--netcdf 'his_*.nc' --archive out`, each file is a stream, and gets a `sluice archive`
    that runs until the model ends. After 100 files that are all closed, saved and released, the
    host of `sluice run` has 100 processes with 1,000 threads and 1.1 GiB. With records of 32 MiB
    each keeps 79 MiB. So a year of daily files takes 4 to 28 GiB and 3,650 to 8,700 threads, beside
    a usual `ulimit -u` of 4,096. With the rule `stream =` there is one process. The manual says
    that dated files should have that rule, but not what its lack costs, and nothing warns.

    Cause: apps/run_netcdf.cpp, Attendant::LookForStreams, starts an archive for each stream at
    once, and only Attendant::Finish ends the streams.

    Rule: a launch runs a bounded number of archives. One that has caught up with a closed file is
    stopped, and started again when its stream is next announced, or at the end.
    """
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

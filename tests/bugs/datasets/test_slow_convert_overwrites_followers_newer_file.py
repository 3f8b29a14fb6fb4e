"""A conversion never replaces a file with one from an earlier state of the archive.

A stop and a continue stand for the minutes that real files take.
"""

import os
import signal
from pathlib import Path

import numpy as np

import sluice
from lab import PATIENCE, SLUICE, Lab, expect, run, wait_until
from lab.archives import await_release, start_archive
from lab.dated_models import TIME
from lab.netcdf_files import raw

CELLS = 250_000
LAYOUT = sluice.Declaration([TIME, sluice.Array("a", "float32", (CELLS,), dims=("x",))])
CONVERT = (SLUICE, "convert", "out", "--to", "out.nc", "--per", "day", "--threads", 1)
FIRST, SECOND = Path("out_2000-01-01.nc"), Path("out_2000-01-02.nc")
STOP_AT_FIRST_DRAFT = b"""
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open(const char* path, int flags, int mode) {
  static int stops;
  const int file = syscall(SYS_openat, -100 /* AT_FDCWD */, path, flags, mode);
  if (strstr(path, ".draft-out_2000-01-01.nc") && stops++ == 0) raise(SIGSTOP);
  return file;
}
"""


def test_slow_convert_overwrites_followers_newer_file(lab: Lab, trigger: bool) -> None:
    client = lab.up("--nodes", 3).connect()
    archiver = start_archive(lab)
    follower = lab.spawn(*CONVERT, "--follow", "--wait", "10m")
    model = client.writer("s")
    noise = np.random.default_rng(0)

    def put(steps: range) -> None:
        for step in steps:
            values = {"time": np.array(float(step)), "a": noise.random(CELLS, "float32")}
            model.put(step, values, LAYOUT)
        await_release(client)

    put(range(30))
    wait_until(FIRST.exists, "the first day's file")
    FIRST.rename("sent.nc")

    run("cc", "-shared", "-fPIC", "-xc", "-", "-o", "stop.so", stdin=STOP_AT_FIRST_DRAFT).must()
    glance = lab.spawn("env", *["LD_PRELOAD=./stop.so"] * trigger, *CONVERT)
    if trigger:
        assert os.WIFSTOPPED(os.waitpid(glance.pid, os.WUNTRACED)[1])
        assert not SECOND.exists()
    else:
        assert glance.wait(PATIENCE) == 0
    put(range(30, 50))
    wait_until(lambda: SECOND.exists() and len(raw(SECOND, "step")) == 24, "the second day's file")
    glance.send_signal(signal.SIGCONT)
    glance.wait(PATIENCE)

    model.close()
    assert archiver.wait(PATIENCE) == 0
    assert follower.wait(PATIENCE) == 0
    rows = len(raw(SECOND, "step"))
    expect(rows == 24, f"the second day's file has {rows} of its 24 rows")

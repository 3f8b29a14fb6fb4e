"""A model exits cleanly after ADIOS2 has let go of the plugin."""

import os
import signal
import subprocess
import time
from pathlib import Path

from lab import BUILD, Lab, expect, run, wait_until


def test_unloaded_adios_plugin_crashes_model(lab: Lab, trigger: bool) -> None:
    adios, program = BUILD / "deps/adios2", lab.folder / "model"
    linking = [f"-L{adios}/lib", f"-Wl,-rpath,{adios}/lib,--allow-shlib-undefined", "-ladios2_cxx"]
    source = Path(__file__).with_name("unloaded_plugin.cpp")
    run("c++", source, "-o", program, f"-I{adios}/include", *linking).must()
    cluster, shared = lab.up(), lab.folder / "shared"
    shared.mkdir()
    server = lab.spawn("bindfs", "-f", cluster.folder, shared)
    wait_until(shared.is_mount, "the mount")

    names = {"SLUICE_CLUSTER": str(shared), "ADIOS2_PLUGIN_PATH": str(BUILD / "adios2")}
    model = lab.spawn(
        program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | names
    )
    assert model.stdin
    assert model.stdout
    assert model.stdout.readline() == b"put\n"
    if trigger:
        server.send_signal(signal.SIGSTOP)
    cluster.kill(how=signal.SIGTERM)
    model.stdin.write(b"\n")
    model.stdin.flush()
    time.sleep(2)  # Its put finds no node, so it looks at the cluster file.
    cluster.up()
    assert model.stdout.readline() == b"closed\n"
    assert cluster.steps() == [0, 1]

    server.send_signal(signal.SIGCONT)
    assert (shared / "cluster.json").read_bytes()
    time.sleep(1)  # The model's own read has been answered by now.
    model.communicate(b"\n")
    expect(model.returncode == 0, f"after a good Close, the model ended with {model.returncode}")

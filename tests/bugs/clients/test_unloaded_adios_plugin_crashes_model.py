"""A model that used the ADIOS2 plugin dies of SIGSEGV as it exits, since the plugin is unloaded
under one of its threads.

Trigger: the client is reading `cluster.json` again, as it does while its nodes are away, when the
program exits. Here the shared folder stalls while the nodes restart, every call succeeds, and an
exit handler widens the window. With a local folder and no handler, 3 of 240 writers on a busy
machine crashed so, after `EndStep` had thrown for dead nodes.
Cause: at exit ADIOS2 closes the plugin with `dlclose`, while a thread from `Thread::StartDetached`
(`BackgroundSource` in src/client/cluster_source.cpp) still runs its code. bindings/c/CMakeLists.txt
links with `-z nodelete`, and bindings/adios2/CMakeLists.txt does not.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from lab import BUILD, Lab, expect, open_bug, run, wait_until


@open_bug("unloaded_adios_plugin_crashes_model")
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

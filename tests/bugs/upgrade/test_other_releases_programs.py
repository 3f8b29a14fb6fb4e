"""A program that meets another release's library or nodes works, or stops and says why."""

from pathlib import Path

import pytest

import sluice
from lab import BUILD, ROOT, SLUICE, Cluster, Lab, error_of, expect, program_of, release, run
from lab.releases import name_in_refusals

EARLIER = ["0.4.0", "0.5.0", "0.6.0"]
# What the loader exits with, and says.
NOT_LOADED = {
    "0.4.0": (127, "version SLUICE_0"),
    "0.5.0": (127, "version SLUICE_0"),
    "0.6.0": (1, "version `SLUICE_CXX_0.6' not found"),
}
CPP_MONITOR = """
#include <sluice/client.h>

#include <iostream>

int main() {
  const auto client = sluice::Client::Connect();
  const auto status = client->GetStatus();
  if (!status) return 3;
  std::cout << status->nodes.size() << " nodes\\n";
}
"""


def names_both(message: str, version: str) -> bool:
    return name_in_refusals(version) in message and sluice.__version__ in message


def refusal_of_status(cluster: Cluster) -> str:
    return repr(error_of(lambda: cluster.connect().status()))


def build_against(version: str, compiler: list[str], source: Path) -> str:
    old = release(version)
    headers = [f"-I{old.parent}/include", f"-I{ROOT}/build/deps/usr/include"]
    link = [f"-L{old}/lib", "-lsluice", "-Wl,--allow-shlib-undefined"]
    run(*compiler, "-O2", *headers, source, "-o", source.stem, *link).must()
    return f"./{source.stem}"


@pytest.mark.parametrize("version", EARLIER)
@pytest.mark.parametrize("earlier", ["program", "nodes"])
def test_programs_and_nodes_of_two_releases_name_both(lab: Lab, version: str, earlier: str) -> None:
    old = program_of(version)
    nodes = lab.up("--nodes", 3, program=old if earlier == "nodes" else SLUICE)
    user = Cluster(nodes.folder, old if earlier == "program" else SLUICE)
    command = user.try_put(0, b"lost?")
    expect(command.code == 1 and names_both(command.err, version), command)
    python = user.call(refusal_of_status)
    expect("Denied" in python and names_both(python, version), python)


@pytest.mark.parametrize("version", EARLIER)
def test_cpp_program_of_0_4_crashes_in_status(lab: Lab, version: str) -> None:
    lab.up("--nodes", 3)
    Path("monitor.cpp").write_text(CPP_MONITOR)
    monitor = build_against(version, ["c++", "-std=c++20"], Path("monitor.cpp"))
    ended = run(monitor, env={"LD_LIBRARY_PATH": str(BUILD / "lib")})
    code, words = NOT_LOADED[version]
    expect(ended.code == code and words in ended.err, ended)


@pytest.mark.parametrize("version", EARLIER)
def test_c_programs_of_earlier_releases_work_with_this_library(lab: Lab, version: str) -> None:
    lab.up("--nodes", 3)
    examples = release(version).parent / "examples/handoff"
    for name in ("produce.c", "consume.c"):
        program = build_against(version, ["cc"], examples / name)
        run(program, env={"LD_LIBRARY_PATH": str(BUILD / "lib")}).must()

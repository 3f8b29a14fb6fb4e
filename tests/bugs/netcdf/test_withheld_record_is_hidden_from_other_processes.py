"""A model closes a file whose last record is short, stays alive, and starts a tool on it.

The tool finds that record, and the launch succeeds.
"""

import pytest

from lab import Lab, expect
from lab.netcdf_models import HEAD, firsts, in_stream, launch, stream_of

TOOLS = {
    "reads": "print('found', netCDF4.Dataset('his.nc')['u'][:, 0].tolist())",
    "appends": "with reopen() as file: write(file, len(file['time']), 3)",
}


@pytest.mark.parametrize("tool", TOOLS)
@pytest.mark.parametrize("rules", ["", "complete = close"])
def test_withheld_record_is_hidden_from_other_processes(
    lab: Lab, trigger: bool, tool: str, rules: str
) -> None:
    cluster = lab.up("--nodes", 3)
    program = f"""
        import subprocess
        with create() as file:
            write(file, 0, 1)
            write(file, 1, 2, {"u" if trigger else "uv"!r})
        subprocess.run([sys.executable, "-c", {HEAD + TOOLS[tool]!r}], check=True)
    """
    ended = launch(program, rules=rules)
    saved = firsts(in_stream(cluster))
    expect(ended.code == 0 and saved == [1, 2] + [3] * (tool == "appends"), (ended, saved))
    expect(firsts(in_stream(cluster, "depth")) == [5] * len(saved), "a step lacks its grid")
    expect(("found [1.0, 2.0]" in ended.text) == (tool == "reads"), ended)


@pytest.mark.parametrize("tool", TOOLS)
def test_closer_goes_on_after_the_tool(lab: Lab, tool: str) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(f"""
        import subprocess
        with create() as file:
            write(file, 0, 1)
            write(file, 1, 2, "u")
        subprocess.run([sys.executable, "-c", {HEAD + TOOLS[tool]!r}], check=True)
        with reopen() as file:
            write(file, len(file["time"]), 4)
    """)
    saved = firsts(in_stream(cluster))
    expect(ended.code == 0 and saved == [1, 2] + [3] * (tool == "appends") + [4], (ended, saved))


def test_tool_reads_withheld_tiles(lab: Lab) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch("""
        def go(number):
            with tile(number, depth=5 + number) as file:
                write(file, 0, 1)
                write(file, 1, 2, "u")
            os.kill(os.getpid(), signal.SIGTERM)
        in_turn(lambda: go(0), lambda: go(1))
        with netCDF4.Dataset("his_0001.nc") as file:
            assert len(file["time"]) == 2
    """)
    depths = [(each[0], each[-1]) for each in in_stream(cluster, "depth", stream_of())]
    expect(ended.code == 0 and depths == [(5, 6)] * 2, (ended, depths))

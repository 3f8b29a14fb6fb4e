"""A model closes a file whose last record is short, stays alive, and starts a tool on it.

The tool never finds a shorter file. It is refused, unless the rule `complete = close` is given. It
should find the record, but only the process that closed that can deliver it (Channel::Confirm).
"""

import pytest

from lab import Lab, expect, open_bug
from lab.netcdf_models import HEAD, firsts, in_stream, launch

TOOLS = {
    "reads": "print('found', netCDF4.Dataset('his.nc')['u'][:, 0].tolist())",
    "appends": "with reopen() as file: write(file, len(file['time']), 3)",
}


@pytest.mark.parametrize("tool", TOOLS)
@pytest.mark.parametrize("rules", ["", "complete = close"])
def test_no_other_process_finds_a_shorter_file(lab: Lab, tool: str, rules: str) -> None:
    cluster = lab.up("--nodes", 3)
    program = f"""
        import subprocess
        with create() as file:
            write(file, 0, 1)
            write(file, 1, 2, "u")
        subprocess.run([sys.executable, "-c", {HEAD + TOOLS[tool]!r}])
    """
    ended = launch(program, rules=rules)
    saved = firsts(in_stream(cluster))
    expect(saved == [1, 2] + [3] * (tool == "appends" and rules != ""), saved)
    expect(("found [1.0, 2.0]" in ended.text) == (tool == "reads" and rules != ""), ended)
    expect(("give the rule complete = close" in ended.err) == (rules == ""), ended)


@open_bug("withheld_record_is_hidden_from_other_processes")
@pytest.mark.parametrize("tool", TOOLS)
def test_withheld_record_is_hidden_from_other_processes(lab: Lab, trigger: bool, tool: str) -> None:
    cluster = lab.up("--nodes", 3)
    ended = launch(f"""
        import subprocess
        with create() as file:
            write(file, 0, 1)
            write(file, 1, 2, {"u" if trigger else "uv"!r})
        subprocess.run([sys.executable, "-c", {HEAD + TOOLS[tool]!r}], check=True)
    """)
    if tool == "reads":
        expect("found [1.0, 2.0]" in ended.text, f"exit code {ended.code}, and {ended.text}")
    else:
        saved = firsts(in_stream(cluster))
        expect(saved == [1, 2, 3], f"exit code {ended.code}, and the stream has {saved}")

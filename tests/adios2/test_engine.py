"""ADIOS2 programs see through Sluice what they see through ADIOS2's own files."""

import os
import re
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness import BUILD, run

import sluice
from support import ROOT

pytestmark = pytest.mark.usefixtures("cluster")

PREFIX = ROOT / "build/deps/adios2"
MPIEXEC = str(PREFIX / "bin/mpiexec")
PLUGIN = BUILD / "adios2"
FILES = '<adios-config><io name="io"><engine type="BP5"/></io></adios-config>'


@pytest.fixture(autouse=True)
def _plugin(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("ADIOS2_PLUGIN_PATH", str(PLUGIN))
    monkeypatch.setenv("OMPI_MCA_pml", "ob1")
    monkeypatch.setenv("OMPI_MCA_osc", "^ucx")


def config(**parameters: object) -> str:
    """The manual's XML, with more parameters."""
    (xml,) = re.findall(r"```xml\n(.*?)```", (ROOT / "docs/adios2.md").read_text(), re.DOTALL)
    more = "".join(f'<parameter key="{key}" value="{value}"/>' for key, value in parameters.items())
    return str(xml).replace("SimulationOutput", "io").replace("</engine>", more + "</engine>")


def program(xml: str, ranks: int, *words: str) -> list[str]:
    file = Path(f"{len(list(Path().glob('*.xml')))}.xml")
    file.write_text(xml)
    return ["-n", str(ranks), str(PLUGIN / "adios2_program"), str(file), *words]


def launch(*words: str) -> None:
    run(MPIEXEC, "--oversubscribe", *words, timeout=200)


def failure(*words: str) -> str:
    command = [MPIEXEC, "--oversubscribe", *words]
    result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=200)
    assert result.returncode != 0
    return result.stderr


def seen(output: str) -> list[str]:
    texts = [path.read_text() for path in sorted(Path().glob(output + "[0-9]"))]
    assert texts
    return texts


def seen_in_files(writers: int, readers: int, *words: str) -> list[str]:
    launch(*program(FILES, writers, "write", "file.bp"))
    launch(*program(FILES, readers, "read", "file.bp", "expected", *words))
    assert "step 3" in seen("expected")[0]
    return seen("expected")


@pytest.mark.parametrize(("writers", "readers"), [(1, 1), (3, 2), (2, 4)])
def test_programs_that_share_one_mpi_world_see_what_files_show(writers: int, readers: int) -> None:
    xml = config(QueueLimit=1, DeferredPuts="Borrow" if writers == 3 else "Copy")
    launch(*program(xml, writers, "write", "s"), ":", *program(xml, readers, "read", "s", "out"))
    assert seen("out") == seen_in_files(writers, readers)


def test_a_column_major_reader_sees_the_axes_reversed() -> None:
    launch(*program(config(), 2, "write", "s"))
    launch(*program(config(), 2, "read", "s", "out", "column-major"))
    assert seen("out") == seen_in_files(2, 2, "column-major")


def test_what_every_rank_puts_whole_is_kept_once() -> None:
    for xml, name in ((FILES, "file.bp"), (config(), "s")):
        launch(*program(xml, 3, "write", name, "everyone"))
        launch(*program(xml, 1, "read", name, name + "-out"))
    assert seen("s-out") == seen("file.bp-out")


def test_each_group_gets_every_step_whatever_its_size() -> None:
    launch(*program(config(Group="maps, stats"), 2, "write", "s"))
    for group, ranks in (("maps", 1), ("stats", 3)):
        launch(*program(config(Group=group), ranks, "read", "s", group))
        assert seen(group) == seen_in_files(2, ranks)


def test_a_reader_subscribes_and_is_told_what_it_skipped() -> None:
    launch(*program(config(Subscribe=True), 2, "write", "s"))
    terms = {"Group": "monitor", "MaxLag": 2, "Arrays": "time, x", "UnsubscribeOnClose": 1}
    unasked = failure(*program(config(Subscribe="on", **terms), 1, "read", "s", "out"))
    assert "Subscribe=Oldest" in unasked
    launch(*program(config(Subscribe="Oldest", **terms), 2, "read", "s", "out"))
    for text in seen("out"):
        told = re.findall(r"^step \d|^sluice:skipped.*", text, re.MULTILINE)
        assert told == ["step 2", "sluice:skipped uint64_t { 0, 1, 1 }", "step 3"]
    with sluice.connect() as client:
        assert client.status().streams[0].subscriptions == []
    assert "need Subscribe" in failure(*program(config(Every=2), 1, "read", "s", "out"))


def test_every_rank_of_a_subscribing_reader_may_read_a_resized_group() -> None:
    launch(*program(config(Subscribe=True), 2, "write", "s"))
    with sluice.connect() as client:
        client.subscribe("s", "plots", ranks=2)
    launch(*program(config(Group="plots", Subscribe=True), 2, "read", "s", "out"))
    for text in seen("out"):
        assert re.findall(r"^step (\d)", text, re.MULTILINE) == list("0123")


def test_a_rerun_discards_unread_steps_only_if_told_to() -> None:
    launch(*program(config(), 2, "write", "s"))
    assert "FirstStep" in failure(*program(config(), 2, "write", "s"))
    launch(*program(config(FirstStep=2), 2, "write", "s", "append"))
    launch(*program(config(), 1, "read", "s", "out"))
    assert re.findall(r"^step (\d)", seen("out")[0], re.MULTILINE) == list("012345")


def test_a_rerun_discards_nothing_on_the_word_of_a_node_without_a_quorum() -> None:
    with sluice.connect() as client:
        pids = [node.pid for node in client.status().nodes]
    for pid in pids[1:]:
        os.kill(pid, signal.SIGKILL)
    assert "no quorum" in failure(*program(config(OpenTimeoutSecs=10), 1, "write", "s"))


def test_a_reader_that_starts_before_a_rerun_waits_for_it() -> None:
    launch(*program(config(), 2, "write", "s"))
    launch(*program(config(), 2, "read", "s", "first"))
    command = [MPIEXEC, "--oversubscribe", *program(config(), 2, "read", "s", "second")]
    with subprocess.Popen(command) as reader:
        while not Path("second1").exists():
            with pytest.raises(subprocess.TimeoutExpired):
                reader.wait(0.1)
        launch(*program(config(), 2, "write", "s"))
    assert reader.returncode == 0
    assert seen("second") == seen("first")


def test_each_side_may_use_sluice_itself() -> None:
    launch(*program(config(), 2, "write", "s"))
    with sluice.connect() as client:
        with client.reader("s", "adios2").open(1) as step:
            assert step["ocean/temp"][3, :2].tolist() == [1112, 1113]
            assert step["time"][()] == 0.5
            step.release()
        declaration = sluice.Declaration(
            [sluice.Array("a", "int32", (3,))], consumers={"adios2": 1}
        )
        with client.writer("native") as writer:
            writer.put(0, {"a": np.arange(3, dtype="int32")}, declaration)
    launch(*program(config(), 1, "read", "native", "out"))
    assert "my part: 0 1 2" in seen("out")[0]


def test_types_that_adios2_lacks_are_read_as_wider_ones() -> None:
    numbers = np.array([[-2.5, 8, 1]], "f4")
    arrays = [
        sluice.Array("a", "bfloat16", (1, 3), convertible=True),
        sluice.Array("b", "float16", (1, 3)),
        sluice.Array("c", bool, (1, 3)),
    ]
    with sluice.connect() as client, client.writer("native") as writer:
        pieces = {"a": numbers, "b": numbers.astype("f2"), "c": numbers > 0}
        writer.put(0, pieces, sluice.Declaration(arrays, consumers={"adios2": 1}))
    launch(*program(config(), 1, "read", "native", "out", "ranges"))
    # The program prints a uint8_t as a character.
    assert re.findall(r"range: (.*)", seen("out")[0]) == ["-2.5 8", "-2.5 8", "\x00 \x01"]


@pytest.mark.parametrize("readers", [1, 3])
def test_min_and_max_of_a_step_without_statistics_are_of_what_was_put(readers: int) -> None:
    wide = np.full((3, 3_000_000), 5, "f4")  # More than one get.
    wide[0, 0], wide[1, 7], wide[2, -1] = np.nan, -2.5, 8
    pieces = {"holed": np.array([[4, 9, 6]], "i8"), "wide": wide}
    arrays = [
        sluice.Array("holed", "i8", (2, 3), fill=-1),
        sluice.Array("wide", "f4", wide.shape),
        sluice.Array("zero", "f4", (0, 3)),
    ]
    with sluice.connect() as client, client.writer("native") as writer:
        layout = sluice.Declaration(arrays, consumers={"adios2": 1})
        writer.put(0, pieces, layout, start=(0, 0))
    launch(*program(config(), readers, "read", "native", "out", "ranges"))
    for text in seen("out"):
        assert re.findall(r"range: (.*)", text) == ["4 9", "-2.5 8", "0 0"]


def test_without_statistics_programs_see_what_files_show() -> None:
    off = '<engine type="BP5"><parameter key="StatsLevel" value="0"/></engine>'
    files = FILES.replace('<engine type="BP5"/>', off)
    for xml, name in ((files, "file.bp"), (config(StatsLevel=0), "s")):
        launch(*program(xml, 2, "write", name))
        launch(*program(xml, 1, "read", name, name + "-out"))
    assert seen("s-out") == seen("file.bp-out")


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        ("span", "put through a span"),
        ("joined", "is a joined array"),
        ("disagree", "ranks disagree"),
        ("overlap", "overlap"),
        ("outside", "lies outside"),
        ("steps", "has a step selection"),
        ("block", "no block 99"),
    ],
)
def test_what_is_unsupported_or_mistaken_is_named(mistake: str, message: str) -> None:
    launch(*program(config(FirstStep=0), 1, "write", "s"))
    assert message in failure(*program(config(FirstStep=0), 2, "misuse", "s", mistake))


@pytest.mark.parametrize(
    "parameters", [{"QueueFullPolicy": "Discard"}, {"QueueLimit": "many"}, {"DeferredPuts": "lend"}]
)
def test_a_bad_parameter_is_named(parameters: dict[str, str]) -> None:
    assert next(iter(parameters)) in failure(*program(config(**parameters), 1, "write", "s"))

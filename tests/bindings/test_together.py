"""Writers and readers that are opened with a communicator, in each language and under each MPI."""

import sys
from pathlib import Path

import numpy as np
import pytest
from harness import pkg_config, run

import sluice
from sluice.errors import EndOfStreamError, InvalidArgumentError

pytestmark = pytest.mark.usefixtures("cluster")

SOURCES = Path(__file__).parent / "together"
LANGUAGES = ["c", "cpp", "mpi", "mpi_f08"]
ONE = sluice.Declaration([sluice.Array("a", "i4", 1)], consumers={"g": 1})


class Job:
    def __init__(self, mpi: str, *program: object) -> None:
        self._mpiexec, self._program = f"mpiexec.{mpi}", program

    def __call__(self, *ranks: dict[str, object], participants: int = 3) -> str:
        """Takes each rank's variables, or its stream. Returns the line that all have printed."""
        words: list[object] = []
        for rank in ranks:
            variables = [f"{name}={value}" for name, value in rank.items()]
            words += [":", "-n", 1, "env", *variables, *self._program]
            words += [rank.get("stream", "s"), participants]
        first, *others = run(self._mpiexec, *words[1:], timeout=200).splitlines()
        assert others == [first] * (len(ranks) - 1)
        return first


@pytest.fixture(
    scope="module",
    params=[
        *((mpi, each) for mpi in ("openmpi", "mpich") for each in LANGUAGES),
        ("openmpi", "py"),
    ],
    ids="-".join,
)
def job(
    request: pytest.FixtureRequest, prefix: Path, tmp_path_factory: pytest.TempPathFactory
) -> Job:
    mpi, language = request.param
    if language == "py":
        return Job(mpi, sys.executable, SOURCES / "ranks.py")
    modules = [
        *pkg_config(prefix, "--variable=fortran_source"),
        *pkg_config(prefix, "--variable=fortran_mpi_source"),
    ]
    compilers: dict[str, list[object]] = {
        "c": [f"mpicc.{mpi}", "-std=c99", "-Wall", "-Werror", SOURCES / "ranks.c"],
        "cpp": [f"mpicxx.{mpi}", "-std=c++20", SOURCES / "ranks.cpp"],
    }
    fortran = [f"mpifort.{mpi}", f"-DMPI_MODULE={language}", *modules, SOURCES / "ranks.F90"]
    folder = tmp_path_factory.mktemp(language)
    run(*compilers.get(language, fortran), *pkg_config(prefix, "--cflags", "--libs"), cwd=folder)
    return Job(mpi, folder / "a.out")


def test_ranks_without_a_name_fill_and_free_a_step(job: Job) -> None:
    assert job({}, {}, {}) == "0 3"
    assert sluice.connect().observer("s").steps() == []


def test_a_name_that_one_rank_was_given_is_the_runs(job: Job) -> None:
    assert job({}, {}, {"SLUICE_RUN": "given to rank 2"}, participants=4) == "0 0"
    client = sluice.connect()
    with client.writer("s", 3, run="given to rank 2") as writer:
        writer.put(0, {"a": np.array([3], "i4")}, start=[3])
    assert client.observer("s").open(0)["a"][:].tolist() == [0, 1, 2, 3]


def test_ranks_that_are_not_ready_fence_nobody(job: Job) -> None:
    writer = sluice.connect().writer("s", run="earlier")
    said = job({}, {"SLUICE_RUN": "one"}, {"SLUICE_RUN": "two"})
    assert said.startswith("20 rank 2: its run's name is 'two', and rank 1's is 'one'")
    assert " rank 1: " in job({}, {"SLUICE_CLUSTER": "nowhere"}, {})
    writer.put(0, {"a": np.zeros(1, "i4")}, ONE)


def test_an_open_that_fails_on_one_rank_leaves_the_stream_as_it_was(job: Job) -> None:
    client = sluice.connect()
    with client.writer("s") as writer:
        writer.put(0, {"a": np.zeros(1, "i4")}, ONE)
    reader = client.reader("s", "g")
    reader.next().release()
    assert " rank 2: " in job({}, {}, {"stream": "s" * 300})
    with pytest.raises(EndOfStreamError):
        reader.next()


def test_readers_give_their_communicators_size(job: Job) -> None:
    client = sluice.connect()
    client.subscribe("s", "g", ranks=5)
    assert job({}, {}, {}).startswith("22 ")
    assert client.observer("s").open(0).number == 0


def test_drawn_names_differ() -> None:
    assert len({sluice.draw_run_name() for _ in range(100)}) == 100


def test_a_python_rank_must_be_within_its_groups_size() -> None:
    with pytest.raises(InvalidArgumentError):
        sluice.connect().reader("s", "g", 2, ranks=2)


def test_the_library_links_no_mpi(prefix: Path) -> None:
    assert "mpi" not in run("objdump", "-p", *prefix.glob("**/libsluice.so")).partition("NEEDED")[2]

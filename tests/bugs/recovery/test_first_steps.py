"""After an accepted loss, writers say whether a stream that the cluster does not know is new."""

import shutil
from pathlib import Path

import pytest

import sluice
from lab import Lab, Nodes, declaration, error_of, expect, filled, run

OPEN_IN_C = """
#include <sluice/sluice.h>
#include <stdlib.h>
int main(int argc, char** argv) {
  sluice_client* client;
  sluice_writer* writer;
  const uint64_t first = strtoull(argv[argc - 1], NULL, 10);
  return sluice_connect(NULL, 30000, &client) ||
         sluice_open_writer_of_run(client, argv[1], 0, "mine", &first, 30000, &writer);
}
"""
OPEN_IN_FORTRAN = """
program opens
  use sluice
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_status) :: status
  character(20) :: stream, text
  integer :: first
  call get_command_argument(1, stream)
  call get_command_argument(2, text)
  read (text, *) first
  call client%connect(status)
  call client%open_writer(stream, 0, writer, status, run="mine", first_step=first)
  if (status%code /= sluice_ok) error stop
end program
"""


def lose_disks(lab: Lab, *nodes: int) -> Nodes:
    cluster = lab.nodes(3)
    cluster.start_all()
    cluster.put(0, b"known", stream="earlier")
    cluster.await_protected(3)
    cluster.power_off(0, 1, 2)
    for node in nodes:
        shutil.rmtree(cluster.state_folder(node) / "ledger")
    for node in range(3):
        cluster.start(node)
    cluster.accept_loss(*nodes)
    return cluster


def lost_from(cluster: Nodes, stream: str, group: str = "consumers") -> int | None:
    reader = cluster.connect().reader(stream, group, timeout=10)
    error = error_of(reader.next)
    assert error is None or isinstance(error, sluice.errors.DataLostError), error
    return error.step if error else None


@pytest.mark.parametrize("lost", [(1, 2), (0, 1, 2)])
def test_a_writer_says_what_came_before(lab: Lab, lost: tuple[int, ...]) -> None:
    cluster = lose_disks(lab, *lost)
    for first, verdict in {5: None, 2: 2, 0: 0, None: 0}.items():
        with cluster.connect().writer(f"python {first}", first_step=first) as writer:
            for step in (5, 6, 7):
                writer.put(step, filled(1), declaration(1))
        expect(lost_from(cluster, f"python {first}", "g") == verdict, first)

        said = [] if first is None else ["--first-step", first]
        shape = "--bytes", 1, "--participants", 1, "--consumers", 1
        cluster.sluice("declare", f"script {first}", 5, *shape, *said).must()
        cluster.put(5, b"x", stream=f"script {first}")
        expect(lost_from(cluster, f"script {first}") == verdict, first)


def test_a_stream_that_may_only_be_new_is_reported_once_as_a_doubt(lab: Lab) -> None:
    cluster = lose_disks(lab, 1, 2)
    cluster.put(5, b"x")
    reader = cluster.connect().reader("s", "consumers", timeout=10)
    doubt = error_of(reader.next)
    expect(isinstance(doubt, sluice.errors.DataLostError), doubt)
    for words in ("may have been lost", "goes on at step 5", "first_step"):
        expect(words in str(doubt), doubt)
    expect(error_of(reader.next) is None, "it is told again")


def test_a_rewind_shows_that_a_stream_is_not_new(lab: Lab) -> None:
    cluster = lose_disks(lab, 1, 2)
    attempt = int(cluster.sluice("rewind", "s", 5).must().out)
    cluster.put(5, b"x", "--attempt", attempt)
    expect(lost_from(cluster, "s") == 0, cluster.status())


@pytest.mark.parametrize(
    ("name", "text"), [("a.c", OPEN_IN_C), ("a.f90", OPEN_IN_FORTRAN)], ids=["C", "Fortran"]
)
def test_compiled_writers_say_their_run_and_first_step(lab: Lab, name: str, text: str) -> None:
    Path(name).write_text(text)
    program = lab.compile(Path(name).absolute())
    cluster = lose_disks(lab, 1, 2)
    earlier = cluster.connect().writer("s")
    run(program, "s", 2).must()
    expect("of run 'mine'" in str(error_of(earlier.close)), "its run has no name")
    cluster.put(5, b"x")
    expect(lost_from(cluster, "s") == 2, cluster.status())

"""What `sluice run --netcdf` promises about the only copy of a model's results."""

import re
import shlex
import signal
import subprocess
from pathlib import Path

import pytest
import xarray
from harness import run
from launching import launch, model, series, steps_of, stream_of

import sluice
from support import read_all, running_cluster, wait_until

pytest_plugins = ["launch_fixtures"]

KILLED = 128 + signal.SIGKILL
ARCHIVE = ("--archive", "out")


def archived(name: str = "time") -> list[float]:
    values = xarray.open_zarr("out/his.zarr", decode_times=False)[name].values
    return [float(each) for each in values.reshape(len(values), -1)[:, 0]]


def test_someone_must_be_due_to_read(client: sluice.Client) -> None:
    assert "nobody is due to read" in launch(model("leg([1])"), readers=[], exits=1)
    client.subscribe(stream_of(), "monitor", max_lag=1)
    assert "nobody is due to read" in launch(model("leg([1])"), readers=[], exits=1)
    assert not Path("his.nc").exists()
    client.subscribe(stream_of(), "maps")
    launch(model("leg([1])"), readers=[])
    assert read_all(client.reader(stream_of(), "maps"), "time") == [1]


@pytest.mark.parametrize("terms", [["--arrays", "other"], ["--from", "1"]])
def test_a_subscriber_that_would_miss_records_is_not_enough(
    client: sluice.Client, terms: list[str]
) -> None:
    client.subscribe(stream_of(), "monitor", max_lag=1)
    run("sluice", "subscribe", stream_of(), "maps", *terms)
    assert "nobody is due to read" in launch(model("leg([1, 2])"), readers=[], exits=1)


def test_namesakes_in_two_folders(client: sluice.Client) -> None:
    launch(model("os.mkdir('a'); leg([1, 2]); leg([1], 'a/his.nc')"))
    assert (series(client), series(client, stream=stream_of("a/his.nc"))) == ([1, 2], [1])


def test_a_record_travels_with_no_sync_and_sigterm_reaches_the_model(client: sluice.Client) -> None:
    command = model("file = create(); write(file, 0, 1); write(file, 1, 2, 'u'); signal.pause()")
    words = ["sluice", "run", "--netcdf", "his.nc", "--consumers", "a", "--", *map(str, command)]
    with subprocess.Popen(words) as running:
        try:
            wait_until(lambda: series(client) == [1])
            # The open record is not even declared, so it makes nobody late.
            assert [b.step for b in client.status().buffers if b.stream == stream_of()] == [0]
        finally:
            running.terminate()
    assert running.returncode == 128 + signal.SIGTERM


def test_a_crash_keeps_what_was_synced_and_delivers_no_part(client: sluice.Client) -> None:
    program = "f = create(); write(f, 0, 1); write(f, 1, 2); write(f, 2, 3, 'u'); f.sync(); crash()"
    assert "was open" in launch(model(program), *ARCHIVE, exits=KILLED)
    assert series(client) == archived() == [1, 2]
    assert not next(each for each in client.status().streams if each.name == stream_of()).closed


@pytest.mark.parametrize(
    ("rule", "saved"), [("whole", []), ("sync", [1, 2]), ("next", [1]), ("close", [])]
)
def test_rules_for_a_variable_that_never_comes(
    client: sluice.Client, rule: str, saved: list[int]
) -> None:
    program = "f = create(); write(f, 0, 1, 'u'); f.sync(); write(f, 1, 2, 'u'); f.sync(); crash()"
    launch(model(program), rules=f"complete = {rule}", exits=KILLED)
    assert series(client) == saved


def test_rules_may_have_comments_and_pasted_spaces(client: sluice.Client) -> None:
    rules = "; Dated files.\nstream =\u00a0commented  # All.\ncomplete = whole\t; As usual."
    launch(model("with create() as file: write(file, 0, 1)"), rules=rules)
    assert "commented" in [each.name for each in client.status().streams]


@pytest.mark.parametrize(
    ("call", "why"),
    [
        ("file['u'][0] = 7", "was complete and has left"),
        ("file['depth'][...] = 7", "other values after a step has carried it"),
    ],
)
def test_a_refused_write_fails_the_launch_though_ignored(
    client: sluice.Client, call: str, why: str
) -> None:
    program = f"""
    with create() as file:
        write(file, 0, 1)
        file["depth"][...], file["time"][0] = 5, 1  # Equal repeats.
        try: {call}
        except RuntimeError: write(file, 1, 2)
    """
    assert why in launch(model(program), exits=1)
    assert (series(client, "u"), series(client, "depth")) == ([1, 2], [5, 5])


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize(
    ("call", "why"),
    [
        ("file.createGroup('g')", "cannot carry groups"),
        ("file.createDimension('n', None)", "a second unlimited dimension"),
        ("file.createVariable('s', str, 'x')", "neither of numbers nor of char"),
        ("file.createVariable('s', 'f4', ('x', 'time'))", "elsewhere than first"),
        ("file.createVLType('i4', 'list')", "the types that users define"),
        ("write(file, 0, 1); file['u'][0]", "must be read from there"),
        ("write(file, 0, 1, 'u'); write(file, 1, 2); file.sync()", "lacks some of 'v'"),
        ("write(file, 0, 1); file.title = 'late'; file.close()", "changed its attributes"),
        ("write(file, 0, 1, 'u'); os._exit(0)", "was open when its program ended"),
    ],
)
def test_what_cannot_be_honoured_says_why(call: str, why: str) -> None:
    assert why in launch(model(f"file = create(format='NETCDF4'); {call}"), exits=1)


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("call", ["createGroup('g')", "createVariable('s', str, 'x')"])
def test_a_refused_definition_fails_the_launch_though_ignored(call: str) -> None:
    program = f"""
    with create(format="NETCDF4") as file:
        try: file.{call}
        except RuntimeError: write(file, 0, 1)
    """
    assert "refused a call" in launch(model(program), exits=1)


def test_the_last_record_can_wait_for_attributes(client: sluice.Client) -> None:
    program = "file = create(); write(file, 0, 1); file.title = 'late'; file.close()"
    launch(model(program), rules="complete = next")
    assert steps_of(client, stream_of())[0].attrs["title"] == "late"


def test_a_next_leg_continues_and_a_repeat_is_refused(client: sluice.Client) -> None:
    launch(model("leg([1, 2])"), *ARCHIVE)
    Path("his.nc").rename("first.nc")
    launch(model("leg([3, 4], depth=6)"), *ARCHIVE)
    assert series(client, "depth") == [5, 5, 6, 6]

    said = launch(model("leg([2, 2.5])"), *ARCHIVE, exits=1)
    assert series(client) == archived() == [1, 2, 3, 4]
    rewind = re.findall("sluice rewind .*", said)[0]
    assert rewind.endswith(" 1")
    run(*shlex.split(rewind))
    launch(model("leg([2, 2.5])"), *ARCHIVE)
    assert series(client) == archived() == [1, 2, 2.5]


def test_a_next_leg_may_count_from_another_date(client: sluice.Client) -> None:
    def leg(units: str, times: list[float], calendar: str = "noleap", exits: int = 0) -> str:
        program = f"""
        with create() as file:
            file["time"].setncatts(dict(units={units!r}, calendar={calendar!r}))
            for record, time in enumerate({times}):
                write(file, record, time)
        """
        return launch(model(program), *ARCHIVE, exits=exits)

    leg("hours since 2000-02-28", [12, 24])
    leg("days since 2000-03-01", [0.5, 1])
    assert archived() == [12, 24, 36, 48]
    said = leg("minutes since 2000-03-01", [720], exits=1)
    assert re.findall("sluice rewind .*", said)[0].endswith(" 2")
    assert "cannot be compared" in leg("days since 2001-01-01", [1], "360_day", exits=1)
    assert series(client) == [12, 24, 0.5, 1]


DATED = """
def dated(units, time, kind):
    with netCDF4.Dataset("his.nc", "w") as file:
        for name, length in ("time", None), ("x", 40), ("two", 2):
            file.createDimension(name, length)
        file.createVariable("time", kind, "time").units = units
        onset = file.createVariable("onset", "f8", ("time", "x"))
        onset.setncatts(dict(units=units, bounds="ends"))
        file.createVariable("ends", "f8", ("time", "x", "two"))
        file.createVariable("u", "f8", ("time", "x"))
        for variable in file.variables.values():
            variable[0] = time
"""


def test_a_rounded_time_is_not_later_in_other_units(client: sluice.Client) -> None:
    launch(model(f"{DATED}dated('days since 2000-01-01', 100 + 1 / 24, 'f4')"))
    again = model(f"{DATED}dated('hours since 2000-04-10', 1, 'f4')")
    assert "has reached the time" in launch(again, exits=1)
    launch(model(f"{DATED}dated('hours since 2000-04-10', 1.01, 'f4')"))
    assert len(series(client)) == 2


@pytest.mark.usefixtures("client")
def test_a_stub_gives_no_times_in_the_units_of_another_leg() -> None:
    launch(model(f"{DATED}dated('hours since 2000-01-01', 12, 'f8')"), readers=ARCHIVE)
    launch(model(f"{DATED}dated('days since 2000-01-02', 1, 'f8')"), readers=ARCHIVE)
    read = "assert netCDF4.Dataset('his.nc')[{!r}][:].max() == 1".format
    for name in "time", "u":
        launch(model(read(name)))
    for name in "onset", "ends":
        assert "is kept in other units" in launch(model(read(name)), exits=1)


def test_a_folder_that_was_wiped_discards_nothing(client: sluice.Client) -> None:
    launch(model("leg([1, 2])"))
    run("rm", "-r", "his.nc", ".sluice-netcdf")
    assert "times are not known" in launch(model("leg([3])"), exits=1)
    assert series(client) == [1, 2]


@pytest.mark.usefixtures("client")
def test_the_next_job_has_a_new_cluster(tmp_path: Path) -> None:
    launch(model("leg([1, 2])"), readers=ARCHIVE)
    with running_cluster(tmp_path / "next") as cluster:
        options = (*ARCHIVE, "--cluster", str(cluster))
        assert "has reached the time 2" in launch(model("leg([1])"), readers=options, exits=1)
        launch(model("leg([3])"), readers=options)
    assert archived() == [1, 2, 3]


RESTART = """
with netCDF4.Dataset("his.nc", "a") as file:
    assert list(file["time"][:]) == [1, 2, 3] and file["depth"][...] == 5
    %s
"""


def test_a_restart_that_overwrites_is_a_rewind(client: sluice.Client) -> None:
    program = "f = create(); [write(f, n, n + 1) for n in range(3)]; f.sync(); crash()"
    launch(model(program), *ARCHIVE, exits=KILLED)
    launch(model(RESTART % "write(file, 1, 20); write(file, 2, 30); write(file, 3, 40)"), *ARCHIVE)
    assert series(client, "u") == archived("u") == [1, 20, 30, 40]
    assert series(client, "depth") == [5] * 4


@pytest.mark.parametrize(
    ("call", "why"),
    [("file['u'][1] = 7", "only part of record 1"), ("write(file, 4, 9)", "has only 3 of them")],
)
def test_a_change_that_is_no_restart_discards_nothing(
    client: sluice.Client, call: str, why: str
) -> None:
    launch(model("leg([1, 2, 3])"))
    assert why in launch(model(RESTART % call), exits=1)
    assert series(client, "u") == [1, 2, 3]


def test_a_copied_stub_cannot_rewind_its_original(client: sluice.Client) -> None:
    launch(model("leg([1, 2, 3])"))
    program = "os.system('mkdir b; cp his.nc b'); os.chdir('b')" + RESTART % "write(file, 1, 7)"
    assert "moved or copied stub" in launch(model(program), exits=1)
    assert series(client) == [1, 2, 3]


def test_dated_files_continue_one_stream(client: sluice.Client) -> None:
    rules = f"stream = {stream_of()}"
    launch(model("leg([1, 2], 'his_1.nc'); leg([3, 4], 'his_2.nc')"), rules=rules)
    launch(model("leg([5], 'his_3.nc')"), rules=rules)
    assert series(client) == [1, 2, 3, 4, 5]
    restart = "with netCDF4.Dataset('his_2.nc', 'a') as f: write(f, 1, 4.5)\nleg([6], 'his_3.nc')"
    launch(model(restart), rules=rules)
    assert series(client) == [1, 2, 3, 4.5, 6]


def test_only_the_first_dated_file_has_the_mask(client: sluice.Client) -> None:
    program = """
    for time in 1, 2:
        with create(f"his_{time}.nc") as file:
            mask = file.createVariable("mask", "f4", "x", fill_value=-1)
            if time == 1:
                mask[:] = 1
            write(file, 0, time)
    """
    launch(model(program), rules=f"stream = {stream_of()}")
    assert series(client, "mask") == [1, -1]


@pytest.mark.usefixtures("client")
def test_no_match_and_escapes_are_reported() -> None:
    assert "no file that matches 'his*.nc'" in launch(model("leg([1], 'avg.nc')"), exits=1)
    assert "his.nc' is a real file" in launch(
        ["env", "-u", "LD_PRELOAD", *model("leg([1])")], exits=1
    )


def test_an_archive_that_fails_leaves_the_steps(client: sluice.Client) -> None:
    Path("out").mkdir()
    Path("out/his.zarr").write_text("in the way")
    said = launch(model("leg([1, 2])"), readers=ARCHIVE, exits=1)
    assert series(client) == [1, 2]
    Path("out/his.zarr").unlink()
    run(*shlex.split(re.findall("waits in the cluster for: (.*)", said)[0]))
    assert archived() == [1, 2]


@pytest.mark.usefixtures("client")
def test_options_for_the_archive() -> None:
    launch(model("leg([1, 2, 3, 4])"), "--archive-options", "--mean 2", readers=ARCHIVE)
    assert archived("u") == [1.5, 3.5]


@pytest.mark.usefixtures("client")
def test_mistakes_in_the_command() -> None:
    assert "line 2" in launch(["true"], rules="complete = soon", exits=2)
    assert "GROUP:RANKS" in launch(["true"], readers=["--consumers", "maps:many"], exits=2)
    launch(["no-such-model"], exits=127)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="the default fill is a second mark")
@pytest.mark.filterwarnings("ignore:.*multiple fill values")
@pytest.mark.usefixtures("client")
def test_xarray_saves_a_variable_that_has_only_a_missing_value() -> None:
    program = "f = create(); f['u'].missing_value = np.float32(-1); write(f, 0, 1); f.close()"
    launch(model(program), readers=ARCHIVE)
    xarray.open_zarr("out/his.zarr")[["u"]].to_netcdf("copy.nc")


# Python closes the file in each: as the exception passes, or as the interpreter ends.
CUT_SHORT = [
    "with create() as f: write(f, 0, 1); write(f, 1, 2, 'u'); {end}",
    "f = create(); write(f, 0, 1); write(f, 1, 2, 'u'); {end}",
    "f = create(); write(f, 0, 1); write(f, 1, 2, 'u'); atexit.register(f.close); {end}",
]


@pytest.mark.parametrize(
    ("program", "end", "exits"),
    [
        *((program, "1 / 0", 1) for program in CUT_SHORT),
        (CUT_SHORT[0], "sys.exit(4)", 4),
        (CUT_SHORT[0], "pass\n1 / 0", 1),
        (CUT_SHORT[0], "raise KeyboardInterrupt", 128 + signal.SIGINT),
    ],
)
def test_an_exception_delivers_no_half_record(
    client: sluice.Client, program: str, end: str, exits: int
) -> None:
    said = launch(model(program.format(end=end)), *ARCHIVE, exits=exits)
    assert series(client) == archived() == [1]
    assert "not delivered" in said
    restart = "with netCDF4.Dataset('his.nc', 'a') as f: write(f, len(f['time']), 2)"
    launch(model(restart), *ARCHIVE)
    assert series(client, "v") == archived("v") == [1, 2]


@pytest.mark.parametrize(
    "program",
    [
        *(program.format(end="sys.exit()") for program in CUT_SHORT),
        "with create() as f: write(f, 0, 1, 'u'); write(f, 1, 2, 'u')\n1 / 0",
        f"try:\n {CUT_SHORT[0].format(end='1 / 0')}\nexcept: pass\nleg([1], 'his2.nc'); 1 / 0",
    ],
)
def test_a_program_that_survives_its_close_delivers_the_record(
    client: sluice.Client, program: str
) -> None:
    launch(model(program), exits=int(program.endswith("1 / 0")))
    assert series(client, "u") == [1, 2]


@pytest.mark.parametrize(
    "first", ["leg([1, 2])", "f = create(); write(f, 0, 1); write(f, 1, 2); f.sync(); crash()"]
)
def test_a_kept_file_that_was_replaced_is_not_the_streams(
    client: sluice.Client, first: str
) -> None:
    crashes = "crash" in first
    launch(model(first), "--keep-files", exits=KILLED * crashes)
    run(*model("leg([7, 8], 'other.nc')"))
    run("cp", "his.nc", "copy.nc")
    run("mv" if crashes else "cp", "other.nc", "his.nc")
    restart = model("with netCDF4.Dataset('his.nc', 'a') as f: write(f, 1, 9)")
    assert "replaced or changed outside" in launch(restart, "--keep-files", exits=1)
    assert series(client) == [1, 2]
    if not crashes:
        run("mv", "copy.nc", "his.nc")
        launch(restart, "--keep-files")
        assert series(client) == [1, 9]


# It writes one record and a half, and ends as its first argument says, with the code in its second.
HALF = """
#include <netcdf.h>
#include <csignal>
#include <cstdlib>
#include <string>
#include <sys/mman.h>
#include <unistd.h>
int file, dims[2], u, code;
struct Closer { ~Closer() { nc_close(file); } };
int main(int, char** words) try {
  const std::string how = words[1];
  code = atoi(words[2]);
  nc_create("his.nc", 0, &file);
  nc_def_dim(file, "time", NC_UNLIMITED, &dims[0]);
  nc_def_dim(file, "x", 2, &dims[1]);
  nc_def_var(file, "u", NC_INT, 2, dims, &u);
  nc_enddef(file);
  for (int i = 0; i < (how == "whole" ? 2 : 3); ++i) {
    const size_t at[] = {size_t(i / 2), size_t(i % 2)};
    nc_put_var1_int(file, u, at, &i);
  }
  if (how == "itself") nc_close(file);
  if (how == "atexit") atexit([] { nc_close(file); });
  if (how == "exception") { Closer closer; throw 0; }
  if (how == "signal") { signal(SIGTERM, [](int) { nc_close(file); exit(code); }); raise(SIGTERM); }
  if (how == "whole") { signal(SIGTERM, [](int) { nc_close(file); _exit(0); }); raise(SIGTERM); }
  if (how == "inside") {
    signal(SIGSEGV, [](int) { nc_close(file); exit(code); });
    const size_t at[] = {1, 0}, count[] = {1, 2};
    void* unreadable = mmap(nullptr, 8, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    nc_put_vara_int(file, u, at, count, static_cast<int*>(unreadable));
  }
  return code;
} catch (int) {
  return code;
}
"""


@pytest.mark.parametrize("how", ["atexit", "exception", "signal", "itself"])
def test_a_compiled_program_that_closes_half_a_record(client: sluice.Client, how: str) -> None:
    Path("half.cpp").write_text(HALF)
    run("c++", "-O2", "half.cpp", "-o", "half", "-lnetcdf")
    program = Path("half").resolve()
    launch([program, how, 1], exits=1)
    assert series(client, "u") == [0]
    client.rewind(stream_of(), 0)
    launch([program, how, 0])
    assert series(client, "u") == [0, 2]


def test_a_handler_that_closes_a_whole_record_and_leaves_at_once(client: sluice.Client) -> None:
    Path("half.cpp").write_text(HALF)
    run("c++", "-O2", "half.cpp", "-o", "half", "-lnetcdf")
    launch([Path("half").resolve(), "whole", 0])
    assert series(client, "u") == [0]


def test_a_handler_that_closes_in_the_middle_of_a_write(client: sluice.Client) -> None:
    Path("half.cpp").write_text(HALF)
    run("c++", "-O2", "half.cpp", "-o", "half", "-lnetcdf")
    said = launch([Path("half").resolve(), "inside", 1], exits=1)
    assert series(client, "u") == [0]
    assert "a signal has interrupted" in said


@pytest.mark.parametrize("is_whole", [True, False])
def test_a_file_that_is_written_because_of_a_failure(client: sluice.Client, is_whole: bool) -> None:
    program = f"""
    try:
        1 / 0
    finally:
        with netCDF4.Dataset("his.nc", "w") as file:
            file.createDimension("x", 2)
            file.createVariable("u", "f4", "x")[: {1 + is_whole}] = 7
    """
    launch(model(program), exits=1)
    assert series(client, "u") == [7] * is_whole


LONG_FILE = """
f = create()
f.createDimension("y", 1 << 18)
f.createVariable("w", "f4", ("time", "y"))
write(f, 0, 1, "uvw")
"""
EDIT = "with netCDF4.Dataset('his.nc', 'a') as f: f['w'][0, 1 << 17] = 9"
GO_ON = "with netCDF4.Dataset('his.nc', 'a') as f: write(f, 1, 2, 'uvw')"


@pytest.mark.usefixtures("client")
def test_a_kept_file_that_was_edited_in_its_middle() -> None:
    launch(model(LONG_FILE + "f.close()"), "--keep-files")
    run(*model(EDIT))
    assert "changed outside Sluice" in launch(model(GO_ON), "--keep-files", exits=1)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_kept_file_that_was_only_touched(client: sluice.Client, is_killed: bool) -> None:
    ending = "f.close()" + "; crash()" * is_killed
    launch(model(LONG_FILE + ending), "--keep-files", exits=KILLED * is_killed)
    run("touch", "-d", "1 hour", "his.nc")
    if is_killed:
        said = launch(model(GO_ON), "--keep-files", exits=1)
        run(*shlex.split(re.findall("touch -d .*", said)[0]))
    launch(model(GO_ON), "--keep-files")
    assert series(client) == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an open file is known by its inode")
@pytest.mark.usefixtures("client")
def test_a_kept_file_that_was_edited_after_a_crash() -> None:
    launch(model(LONG_FILE + "f.sync(); crash()"), "--keep-files", exits=KILLED)
    run(*model(EDIT))
    launch(model(GO_ON), "--keep-files", exits=1)

"""A long launch of a model that writes dated files through the netCDF layer."""

from pathlib import Path

from lab import SLUICE, Lab, expect, open_bug, run

FILES = 1500


@open_bug("closed_files_stay_streams_in_use")
def test_closed_files_stay_streams_in_use(lab: Lab, trigger: bool) -> None:
    """Runs can be endless, and nodes of 64 MiB remember 35,000 finished streams.

    A model writes 1,500 dated files, and closes each. A reader releases every record at once. The
    launch should succeed, as it does with the rule `stream =`. But the close of file 1,134 gives
    NC_EIO, with "the ledger has no room for more than its 1134 streams; close some", though the
    cluster holds no step. The model cannot close any. The largest nodes stop it at 16,384 files,
    which is under two years of hourly ones. Nothing warns before.

    Cause: bindings/netcdf/layer/file.cpp, File::Close, leaves the stream's writer open until the
    program ends (Outlet::End), and apps/run_netcdf.cpp, Attendant::Finish, ends streams only then.

    Rule: a file that is closed holds no stream in use. Its stream may go dormant, and wakes if the
    file is opened again.
    """
    lab.up()
    run("cc", Path(__file__).with_name("dated.c"), "-o", "model", "-lnetcdf").must()
    Path("rules").write_text("[his_*.nc]\n" + ("" if trigger else "stream = history\n"))
    lab.rank(f"""
        print("ready")
        for hour in range({FILES}):
            name = os.path.abspath(f"his_{{hour:05}}.nc") if {trigger} else "history"
            client.reader(name, "maps", timeout=None).next().release()
        """)
    options = ["--netcdf-rules", "rules", "--consumers", "maps"]
    launch = run(SLUICE, "run", *options, "--", "./model", FILES, 64, quiet=True)
    expect(launch.code == 0, launch.err.splitlines()[-1])

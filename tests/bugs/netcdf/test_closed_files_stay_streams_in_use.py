"""A long launch of a model that writes dated files through the netCDF layer."""

from pathlib import Path

from lab import SLUICE, Lab, expect, run

FILES = 1500


def test_closed_files_stay_streams_in_use(lab: Lab, trigger: bool) -> None:
    """A file that is closed holds no stream in use, so a launch may write any number of them."""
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

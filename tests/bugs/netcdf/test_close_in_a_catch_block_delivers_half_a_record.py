"""A C++ model that closes its file in `catch (...)`, and throws on, delivers no half record."""

from pathlib import Path

from lab import SLUICE, Lab, expect, run
from lab.netcdf_models import UNREAD, firsts, in_stream

SOURCE = """
#include <netcdf.h>
#include <stdexcept>
int file, axis, hours, u;
struct Closer {
  ~Closer() { if (!IN_HANDLER) nc_close(file); }
};
int main() {
  nc_create("his.nc", 0, &file);
  nc_def_dim(file, "time", NC_UNLIMITED, &axis);
  nc_def_var(file, "time", NC_DOUBLE, 1, &axis, &hours);
  nc_def_var(file, "u", NC_DOUBLE, 1, &axis, &u);
  nc_enddef(file);
  try {
    Closer closer;
    for (size_t record = 0;; ++record) {
      const double value = record + 1;
      nc_put_var1_double(file, hours, &record, &value);
      if (record == 2) throw std::runtime_error("blew up");
      nc_put_var1_double(file, u, &record, &value);
    }
  } catch (...) {
    if (IN_HANDLER) nc_close(file);
    throw;
  }
}
"""


def test_close_in_a_catch_block_delivers_half_a_record(lab: Lab, trigger: bool) -> None:
    cluster = lab.up("--nodes", 3)
    Path("model.cpp").write_text(SOURCE)
    run("c++", f"-DIN_HANDLER={int(trigger)}", "model.cpp", "-lnetcdf", "-o", "model").must()
    assert run(SLUICE, "run", "--netcdf", "his.nc", *UNREAD, "--", "./model").code == 134
    got = firsts(in_stream(cluster))
    expect(got == [1, 2], f"the program was aborted, and readers get u = {got}")

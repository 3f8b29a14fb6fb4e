"""A Fortran model that traps invalid operations dies of SIGFPE in `set_array`, if a float32 fill is
a signalling NaN.

Trigger: `-ffpe-trap=invalid`, as in most models' debug builds, and `fill=` a signalling NaN of kind
real32, so that any use of a cell that nobody wrote traps. No fault is needed. Without the trap, the
call raises the model's `ieee_invalid` flag.
Cause: bindings/fortran/arrays.f90.in (since 29edd73c) widens every real32 fill with `real(fill,
c_double)` before `shorten_fill` looks at the type, so also for a float32 array, which needs no
conversion.
"""

import textwrap

from lab import BUILD, Lab, expect, open_bug, run

PROGRAM = """
    program model
      use sluice
      use, intrinsic :: iso_fortran_env
      implicit none
      type(sluice_declaration) :: layout
      type(sluice_status) :: status
      integer(int32), volatile :: bits = int(z'{bits}', int32)
      real(real32) :: fill
      fill = transfer(bits, fill)
      call layout%create(1, status)
      print *, "created", status%failed()
      flush (output_unit)
      call layout%set_array("sst", sluice_float32, status, shape=[8], fill=fill)
      if (status%failed()) error stop status%message
    end program
"""


@open_bug("fortran_signalling_fill_traps")
def test_fortran_signalling_fill_traps(lab: Lab, trigger: bool) -> None:
    source, program, lib = lab.folder / "model.f90", lab.folder / "model", BUILD / "lib"
    source.write_text(textwrap.dedent(PROGRAM).format(bits="7FA00001" if trigger else "7FC00001"))
    sources = [BUILD / "fortran/sluice.f90", source]
    linking = [f"-L{lib}", f"-Wl,-rpath,{lib}", "-lsluice"]
    traps = "-ffpe-trap=invalid,zero,overflow"
    run("gfortran", "-g", traps, *sources, *linking, "-o", program, cwd=lab.folder).must()

    ended = run(program)
    assert ended.text.split() == ["created", "F"]
    expect(ended.code == 0, f"set_array ended the model with {ended.code}: {ended.err[:120]}")

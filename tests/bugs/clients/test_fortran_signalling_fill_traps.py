"""A signalling NaN may be the fill value of a model that traps."""

import textwrap

from lab import BUILD, Lab, expect, run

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

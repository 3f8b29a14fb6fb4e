! Reads what `sluice put` put into the only one-byte integer that Fortran has, and puts it back.
program copy_bytes
  use, intrinsic :: iso_fortran_env, only: int8
  use sluice
  implicit none
  integer(int8), target :: bytes(4) = 0
  real :: reals(4)
  type(sluice_client) :: client
  type(sluice_reader) :: reader
  type(sluice_writer) :: writer
  type(sluice_declaration) :: layout
  type(sluice_step) :: step
  type(sluice_status) :: status
  call client%connect(status); call check()
  call client%open_reader("s", "consumers", 0, reader, status); call check()
  call reader%next(step, status); call check()
  call step%get("bytes", bytes, status)
  if (status%code /= sluice_invalid_argument) error stop "unsigned bytes were taken for signed"
  call step%get("bytes", reals, status, unsigned=.true.)
  if (status%code /= sluice_invalid_argument) error stop "reals were taken for unsigned"
  call step%get("bytes", bytes, status, unsigned=.true.); call check()
  print '(*(i0, :, 1x))', iand(int(bytes), 255)

  call layout%create(1, status); call check()
  call layout%set_array("a", sluice_uint8, status, shape=[9], fill=-1_int8); call check()
  call layout%add_consumers("g", 1, status); call check()
  call client%open_writer("copy", 0, writer, status); call check()
  call writer%put(0, "a", bytes, status, declaration=layout, seal=.false., unsigned=.true.)
  call check()
  call writer%put(0, [sluice_piece("a", bytes, start=[5], unsigned=.true.)], status); call check()
  call writer%close(status); call check()
contains
  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

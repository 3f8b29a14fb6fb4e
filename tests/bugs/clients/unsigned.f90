! Reads what `sluice put` put into the only one-byte integer that Fortran has.
program unsigned
  use, intrinsic :: iso_fortran_env, only: int8
  use sluice
  implicit none
  integer(int8) :: bytes(4) = 0
  type(sluice_client) :: client
  type(sluice_reader) :: reader
  type(sluice_step) :: step
  type(sluice_status) :: status
  call client%connect(status)
  if (.not. status%failed()) call client%open_reader("s", "consumers", 0, reader, status)
  if (.not. status%failed()) call reader%next(step, status)
  if (status%failed()) error stop status%message
  call step%get("bytes", bytes, status)
  print '(4i1, a)', bytes, status%message
end program

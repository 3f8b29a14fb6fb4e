! Prints part of a row of each step.
program consume
  use sluice
  implicit none
  type(sluice_client) :: client
  type(sluice_reader) :: reader
  type(sluice_step) :: step
  type(sluice_status) :: status
  double precision :: row(3, 1)

  call client%connect(status); call check()
  call client%open_reader("demo", "analysis", 0, reader, status); call check()
  do
    call reader%next(step, status)
    if (status%code == sluice_end_of_stream) exit
    call check()
    call step%get("temp", row, status, start=[3, 2]); call check()
    print '("step ", i0, ":", 3(1x, i0))', step%number(), nint(row)
    call step%release(status); call check()
  end do
  call reader%free()
  call client%free()
contains
  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

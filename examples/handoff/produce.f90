! Puts three steps of a 6 x 4 field, from the interior of an array with a halo.
program produce
  use sluice
  implicit none
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_declaration) :: layout
  type(sluice_status) :: status
  double precision :: temp(0:7, 0:5)
  integer :: step, i, j

  call layout%create(participants=1, status=status); call check()
  call layout%set_array("temp", sluice_float64, status, shape=[6, 4]); call check()
  call layout%add_consumers("analysis", 1, status); call check()

  call client%connect(status); call check()
  call client%open_writer("demo", 0, writer, status); call check()
  do step = 0, 2
    do concurrent (i=1:6, j=1:4)
      temp(i, j) = 100*step + 10*(j - 1) + (i - 1)
    end do
    call writer%put(step, "temp", temp(1:6, 1:4), status, declaration=layout); call check()
  end do
  call writer%close(status); call check()
  call client%free()
  call layout%free()
contains
  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

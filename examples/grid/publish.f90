! Two ranks publish a model's levels, with attributes, for whoever cares to look.
program publish
  use sluice
  implicit none
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_declaration) :: layout
  type(sluice_status) :: status
  integer :: rank

  call layout%create(participants=2, status=status, keep_newest=.true.); call check()
  call layout%set_array("depth", sluice_float64, status, shape=[3], shared=.true.); call check()
  call layout%set_attribute("valid_range", [0d0, 6000d0], status, array="depth"); call check()
  call layout%set_attribute("title", "Bay of Fundy", status); call check()

  call client%connect(status); call check()
  do rank = 0, 1
    call client%open_writer("grid", rank, writer, status); call check()
    call writer%put(0, "depth", [5d0, 15d0, 30d0], status, declaration=layout); call check()
    call writer%close(status); call check()
  end do
  call client%free()
  call layout%free()
contains
  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

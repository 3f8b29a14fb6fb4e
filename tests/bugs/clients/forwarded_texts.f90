! Passes texts of assumed size on through an argument of assumed rank, and prints what came of it.
program forwarded_texts
  use sluice
  implicit none
  type(sluice_declaration) :: layout
  type(sluice_status) :: status

  call layout%create(1, status)
  if (status%failed()) error stop status%message
  call describe(["lon", "lat"])
  print '(a)', trim(merge("refused ", "accepted", status%failed()))
contains
  subroutine describe(names)
    character(*), intent(in) :: names(*)
    call forward(names)
  end subroutine

  subroutine forward(names)
    character(*), target, intent(in) :: names(..)
    call layout%set_attribute("axes", names, status)
  end subroutine
end program

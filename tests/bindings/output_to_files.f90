! Stands in for Tidewater's output module, with no staging: each rank writes one file that holds
! its tile's place and size, and then each step's fields.
module output
  use grid
  use ocean
  implicit none
  private
  public :: open_output, write_output, close_output
  integer :: file
contains
  subroutine open_output()
    character(20) :: name
    write (name, '("tile", i0, ".bin")') me
    open (newunit=file, file=name, access="stream", status="new")
    write (file) real([j0, i0, nj, ni], dp)
  end subroutine

  subroutine write_output(step)
    integer, intent(in) :: step
    write (file) real(step, dp), depth(1:ni, 1:nj), eta(1:ni, 1:nj), u(1:ni, 1:nj), v(1:ni, 1:nj)
  end subroutine

  subroutine close_output()
    close (file)
  end subroutine
end module

! Puts 1 and 2 from index 2 on, in the way that its argument names. It prints the two values as it
! reads them itself.
program miscompiled
  use, intrinsic :: iso_fortran_env
  use sluice
  implicit none
  type :: cell
    real(real64) :: salt, depth
  end type
  type(cell), target :: cells(3)
  real(real64), pointer :: depth(:), section(:)
  integer, target, save :: two(1) = [2]
  integer, pointer :: initialised(:) => two
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_declaration) :: layout
  type(sluice_status) :: status
  character(16) :: way

  cells%salt = 35
  cells%depth = [0, 1, 2]
  call layout%create(1, status); call check()
  call layout%set_array("a", sluice_float64, status, shape=[3], fill=0.0_real64); call check()
  call client%connect(status); call check()
  call client%open_writer("s", 0, writer, status); call check()
  call get_command_argument(1, way)
  select case (way)
  case ("section")
    depth => cells%depth
    section => depth(2:3)
    print *, section(1), section(2)
    call writer%put(0, "a", section, status, declaration=layout, start=[2])
  case ("class")
    call put_any(cells(2:)%depth)
  case ("wrapper")
    call put_from(initialised)
  case default
    print *, 1, 2
    call writer%put(0, "a", cells(2:)%depth, status, declaration=layout, start=[2])
  end select
  call check()
contains
  subroutine put_any(values)
    class(*), intent(in) :: values(:)
    select type (values)
    type is (real(real64))
      print *, values(1), values(2)
      call writer%put(0, "a", values, status, declaration=layout, start=[2])
    end select
  end subroutine

  subroutine put_from(start)
    integer, intent(in), optional :: start(:)
    print *, 1, 2
    call writer%put(0, "a", cells(2:)%depth, status, declaration=layout, start=start)
  end subroutine

  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

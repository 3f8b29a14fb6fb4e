! Looks at the newest step of the grid, as no consumer.
program watch
  use sluice
  implicit none
  type(sluice_client) :: client
  type(sluice_observer) :: observer
  type(sluice_step) :: step
  type(sluice_attribute) :: title, range
  type(sluice_status) :: status
  double precision :: depth(3)

  call client%connect(status); call check()
  call client%open_observer("grid", observer, status); call check()
  call observer%latest(step, status); call check()
  call step%get("depth", depth, status); call check()

  call step%attribute("title", title, status); call check()
  call step%attribute("valid_range", range, status, array="depth"); call check()
  print '(a, ":", 3(1x, i0), " of ", i0)', title%text, nint(depth), nint(range%reals(2))
  call step%free()
  call observer%free()
  call client%free()
contains
  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

! Spins the bay up for one tide, then writes 24 steps over the next.
program tidewater
  use mpi_f08
  use grid
  use ocean
  use output
  implicit none
  integer, parameter :: steps = 24
  integer :: step

  call MPI_Init()
  call decompose()
  call initialize()
  call open_output()

  call run_for(tidal_period)
  do step = 0, steps - 1
    call run_for(tidal_period/steps)
    call write_output(step)
  end do

  call close_output()
  call MPI_Finalize()
contains
  subroutine run_for(seconds)
    real(dp), intent(in) :: seconds
    integer :: n
    do n = 1, nint(seconds/dt)
      call advance()
    end do
  end subroutine
end program

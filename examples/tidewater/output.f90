! Hands the model's fields to Sluice. No other part of the model knows about staging.
module output
  use grid
  use mpi_f08, only: MPI_COMM_WORLD
  use ocean
  use sluice
  use sluice_mpi
  implicit none
  private
  public :: open_output, write_output, close_output

  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_declaration) :: layout
  type(sluice_status) :: status

contains

  ! The program's argument is the number of analysis ranks.
  subroutine open_output()
    character(12) :: argument
    integer :: readers, problem
    call get_command_argument(1, argument)
    read (argument, *, iostat=problem) readers
    if (problem /= 0) error stop "usage: tidewater ANALYSIS_RANKS"

    call layout%create(ranks, status); call check()
    call declare_field("depth", "m")
    call declare_field("eta", "m")
    call declare_field("u", "m s-1")
    call declare_field("v", "m s-1")
    call layout%set_array("time", sluice_float64, status, units="s"); call check()
    call layout%add_consumers("analysis", readers, status); call check()

    call client%connect(status); call check()
    ! Rank 0 draws the run's name, which tells this launch from any other.
    call client%open_writer("ocean", sluice_ranks_of(MPI_COMM_WORLD), writer, status); call check()
  end subroutine

  ! Land tiles have no rank, so they read as the fill value.
  subroutine declare_field(name, units)
    character(*), intent(in) :: name, units
    call layout%set_array(name, sluice_float64, status, shape=[nx, ny], fill=0.0_dp, &
                          dims=["x", "y"], units=units)
    call check()
  end subroutine

  ! One put carries the rank's whole step, straight from inside the halos.
  subroutine write_output(step)
    integer, intent(in) :: step
    type(sluice_piece) :: pieces(5)
    pieces = [sluice_piece("depth", depth(1:ni, 1:nj), start=[i0 + 1, j0 + 1]), &
              sluice_piece("eta", eta(1:ni, 1:nj), start=[i0 + 1, j0 + 1]), &
              sluice_piece("u", u(1:ni, 1:nj), start=[i0 + 1, j0 + 1]), &
              sluice_piece("v", v(1:ni, 1:nj), start=[i0 + 1, j0 + 1]), &
              sluice_piece("time", time)]
    ! Puts may not overlap, so only rank 0 puts the time.
    call writer%put(step, pieces(:merge(5, 4, me == 0)), status, layout); call check()
  end subroutine

  subroutine close_output()
    call writer%close(status); call check()
    call client%free()
    call layout%free()
  end subroutine

  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine

end module

! Gives an MPI communicator to the calls that open writers or readers together. Compile it after
! sluice.f90, with your MPI's compiler.
module sluice_mpi
  use, intrinsic :: iso_c_binding
  use mpi, only: MPI_COMM_WORLD
  use sluice, only: sluice_ranks
  implicit none
  private
  public :: sluice_ranks_of

  integer, parameter :: handle_kind = kind(MPI_COMM_WORLD)

  ! BIND(C) types that are declared alike are one type, so this is mpi_f08's. Some sites lack that
  ! module, and Open MPI 4 leaves its types out of the module mpi.
  type, bind(c) :: MPI_Comm
    integer(c_int) :: MPI_VAL
  end type

  ! It serves as long as the communicator does, which must not be an intercommunicator.
  interface sluice_ranks_of
    module procedure of_integer, of_f08
  end interface

contains

  recursive type(sluice_ranks) function of_integer(communicator) result(ranks)
    use mpi
    integer(handle_kind), intent(in) :: communicator
    integer(handle_kind) :: rank, size, error
    rank = 0
    size = 0
    if (communicator /= MPI_COMM_NULL) then
      call MPI_Comm_rank(communicator, rank, error)
      call MPI_Comm_size(communicator, size, error)
    end if
    ranks = sluice_ranks(rank, size, communicator, c_funloc(maximize))
  end function

  recursive type(sluice_ranks) function of_f08(communicator) result(ranks)
    type(MPI_Comm), intent(in) :: communicator
    ranks = of_integer(int(communicator%MPI_VAL, handle_kind))
  end function

  recursive logical(c_bool) function maximize(handle, values, count) bind(c, name="")
    use mpi
    integer(c_int64_t), value :: handle
    integer(c_int), value :: count
    integer(c_int64_t), intent(inout) :: values(count)
    integer(handle_kind) :: error
    call MPI_Allreduce(MPI_IN_PLACE, values, int(count, handle_kind), MPI_INTEGER8, MPI_MAX, &
                       int(handle, handle_kind), error)
    maximize = error == MPI_SUCCESS
  end function

end module

! The sea floor, its division into tiles, and the exchange of halos between them.
module grid
  use mpi_f08
  implicit none
  private
  public :: decompose, exchange, depth_at

  integer, parameter, public :: dp = kind(1d0)
  integer, parameter, public :: nx = 360, ny = 240  ! Cells of the whole grid,
  integer, parameter, public :: ni = 120, nj = 80   ! and of a tile.

  integer, public, protected :: me, ranks
  integer, public, protected :: i0, j0  ! This rank's cell (i, j) is the grid's (i0 + i, j0 + j).
  integer :: west, east, south, north

contains

  ! Metres of water; 0 on land. A bay with islands, open to the ocean in the west.
  pure real(dp) function depth_at(i, j)
    integer, intent(in) :: i, j
    real(dp), parameter :: islands(3, 4) = reshape([0.20, 0.42, 0.07, 0.55, 0.36, 0.075, &
                                                    0.80, 0.45, 0.035, 0.11, 0.70, 0.03], [3, 4])
    real(dp) :: x, y, offshore
    integer :: n

    x = (i - 0.5_dp)/nx
    y = (j - 0.5_dp)/ny
    offshore = min(0.77 - 0.23*tanh(14*(x - 0.17)) + 0.04*sin(17*x) + 0.015*sin(43*x + 1) - y, &
                   y - 0.05 - 0.22*x**2 - 0.03*sin(23*x), &
                   1.5*(0.96 - x) + 0.02*sin(31*y))
    do n = 1, size(islands, 2)
      offshore = min(offshore, hypot(1.5*(x - islands(1, n)), y - islands(2, n)) &
                     - islands(3, n)*(1 + 0.2*sin(60*x + 25*y)))
    end do
    depth_at = merge(min(8 + 400*offshore, 60.0_dp), 0.0_dp, offshore > 0)
  end function

  ! Gives a rank to each tile that has water in it or in its halo.
  subroutine decompose()
    integer :: owner(0:nx/ni + 1, 0:ny/nj + 1), tile(2), wet, ti, tj, i, j
    character(60) :: message

    call MPI_Comm_rank(MPI_COMM_WORLD, me)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    owner = MPI_PROC_NULL
    tile = 1
    wet = 0
    do tj = 1, ny/nj
      do ti = 1, nx/ni
        if (any([((depth_at(i, j) > 0, i=(ti - 1)*ni, ti*ni + 1), j=(tj - 1)*nj, tj*nj + 1)])) then
          owner(ti, tj) = wet
          if (wet == me) tile = [ti, tj]
          wet = wet + 1
        end if
      end do
    end do
    write (message, '("tidewater needs ", i0, " ranks, one for each tile with water")') wet
    if (ranks /= wet) error stop trim(message)

    i0 = (tile(1) - 1)*ni
    j0 = (tile(2) - 1)*nj
    west = owner(tile(1) - 1, tile(2))
    east = owner(tile(1) + 1, tile(2))
    south = owner(tile(1), tile(2) - 1)
    north = owner(tile(1), tile(2) + 1)
  end subroutine

  subroutine exchange(field)
    real(dp), intent(inout) :: field(0:, 0:)
    call shift(field(ni, :), east, field(0, :), west)
    call shift(field(1, :), west, field(ni + 1, :), east)
    call shift(field(:, nj), north, field(:, 0), south)
    call shift(field(:, 1), south, field(:, nj + 1), north)
  end subroutine

  subroutine shift(edge, to, halo, from)
    real(dp), contiguous, intent(in) :: edge(:)
    real(dp), contiguous, intent(inout) :: halo(:)
    integer, intent(in) :: to, from
    call MPI_Sendrecv(edge, size(edge), MPI_DOUBLE_PRECISION, to, 0, &
                      halo, size(halo), MPI_DOUBLE_PRECISION, from, 0, &
                      MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

end module

! The shallow-water equations on a rotating plane, with bottom drag, driven by the M2 tide.
! Arakawa C grid: u(i, j) is on the east face of cell (i, j), and v(i, j) on its north face.
module ocean
  use grid
  implicit none
  private
  public :: initialize, advance

  real(dp), parameter, public :: tidal_period = 44712, dt = tidal_period/2400  ! seconds
  real(dp), parameter :: dx = 1000, gravity = 9.81_dp, coriolis = 1e-4_dp, drag = 2.5e-3_dp
  real(dp), parameter :: amplitude = 1.5_dp, pi = acos(-1.0_dp)

  real(dp), dimension(0:ni + 1, 0:nj + 1), target, public :: depth, eta = 0, u = 0, v = 0
  real(dp), target, public :: time = 0
  real(dp), dimension(0:ni, 0:nj) :: depth_u, depth_v

contains

  subroutine initialize()
    integer :: i, j
    do concurrent (i=0:ni + 1, j=0:nj + 1)
      depth(i, j) = depth_at(i0 + i, j0 + j)
      if (j0 + j < 1 .or. j0 + j > ny) depth(i, j) = 0
    end do
    depth_u = min(depth(0:ni, 0:nj), depth(1:ni + 1, 0:nj))
    depth_v = min(depth(0:ni, 0:nj), depth(0:ni, 1:nj + 1))
  end subroutine

  ! One forward-backward time step.
  subroutine advance()
    integer :: i, j
    time = time + dt

    do concurrent (i=1:ni, j=1:nj)
      eta(i, j) = eta(i, j) - dt/dx*(depth_u(i, j)*u(i, j) - depth_u(i - 1, j)*u(i - 1, j) &
                                     + depth_v(i, j)*v(i, j) - depth_v(i, j - 1)*v(i, j - 1))
    end do
    if (i0 == 0) then
      where (depth(1, :) > 0) eta(1, :) = amplitude*sin(2*pi*time/tidal_period)
    end if
    call exchange(eta)

    do concurrent (i=1:ni, j=1:nj, depth_u(i, j) > 0)
      u(i, j) = accelerated(u(i, j), sum(v(i:i + 1, j - 1:j))/4, eta(i + 1, j) - eta(i, j), &
                            depth_u(i, j))
    end do
    call exchange(u)

    do concurrent (i=1:ni, j=1:nj, depth_v(i, j) > 0)
      v(i, j) = accelerated(v(i, j), -sum(u(i - 1:i, j:j + 1))/4, eta(i, j + 1) - eta(i, j), &
                            depth_v(i, j))
    end do
    call exchange(v)
  end subroutine

  ! `leftward` is the flow across `along`, and `rise` the change in sea level over one cell.
  pure real(dp) function accelerated(along, leftward, rise, water)
    real(dp), intent(in) :: along, leftward, rise, water
    accelerated = (along + dt*(coriolis*leftward - gravity*rise/dx)) &
                  /(1 + dt*drag*sqrt(along**2 + leftward**2)/water)
  end function

end module

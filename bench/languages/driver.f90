! The Fortran driver. run.py describes the arguments and the output.
program driver
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use sluice
  implicit none
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_reader) :: reader
  type(sluice_step) :: step
  type(sluice_declaration) :: layout
  type(sluice_status) :: status
  type(sluice_piece), allocatable :: pieces(:)
  real(real64), allocatable, target :: values(:, :, :, :)
  real(real64) :: put_s, started
  character(12), allocatable :: names(:)
  character(80) :: stream
  integer :: nx, ny, nz, arrays, halo, number, n

  call get_command_argument(1, stream)
  arrays = argument(3); nz = argument(4); ny = argument(5); nx = argument(6); halo = argument(7)
  allocate (values(1 - halo:nx + halo, 1 - halo:ny + halo, nz, arrays))
  allocate (names(arrays), pieces(arrays))
  call layout%create(1, status); call check()
  do n = 1, arrays
    write (names(n), '("a", i0)') n - 1
    call layout%set_array(names(n), sluice_float64, status, [nx, ny, nz]); call check()
  end do
  call client%connect(status); call check()
  call client%open_writer(stream, 0, writer, status); call check()
  if (argument(8) == 0) then
    call layout%add_consumers("bench", 1, status); call check()
  else
    call client%subscribe(stream, "bench", status, max_lag=1); call check()
  end if
  if (argument(8) == 2) then
    call client%open_worker(stream, "bench", reader, status); call check()
  else
    call client%open_reader(stream, "bench", 0, reader, status); call check()
  end if

  do number = 0, argument(2) - 1
    call visit(fill=.true.)
    started = now()
    call make_pieces()
    call writer%put(number, pieces, status, layout); call check()
    put_s = now() - started

    values = -1
    started = now()
    call reader%next(step, status); call check()
    call make_pieces()
    call step%get(pieces, status); call check()
    call step%release(status); call check()
    print '(2f16.9)', put_s, now() - started
    call visit(fill=.false.)
  end do
  call writer%close(status); call check()
  call reader%free()
  call client%free()
  call layout%free()

contains

  ! Timed in every step, since models usually make their pieces in the call.
  subroutine make_pieces()
    do n = 1, arrays
      pieces(n) = sluice_piece(names(n), values(1:nx, 1:ny, :, n))
    end do
  end subroutine

  subroutine visit(fill)
    logical, intent(in) :: fill
    real(real64) :: row(nx)
    integer :: i, j, k
    row = [(number + i, i=0, nx - 1)]
    do n = 1, arrays
      do k = 1, nz
        do j = 1, ny
          if (fill) values(1:nx, j, k, n) = row
          if (any(values(1:nx, j, k, n) /= row)) error stop "a value came back wrong"
          row = row + nx
        end do
      end do
    end do
  end subroutine

  integer function argument(position)
    integer, intent(in) :: position
    character(20) :: text
    call get_command_argument(position, text)
    read (text, *) argument
  end function

  real(real64) function now()
    integer(int64) :: ticks, rate
    call system_clock(ticks, rate)
    now = real(ticks, real64)/rate
  end function

  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine

end program

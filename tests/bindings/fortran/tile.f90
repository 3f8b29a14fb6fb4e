! One of 2 x 2 ranks that put a 12 x 10 x 3 field, in which t(i, j, k) is 10000 k + 100 j + i.
program tile
  use checks
  implicit none
  real(real32) :: t(0:7, 0:6, 3)
  character :: argument
  integer :: rank, i0, j0, i, j, k

  call get_command_argument(1, argument)
  read (argument, *) rank
  i0 = 6*mod(rank, 2)
  j0 = 5*(rank/2)
  t = -1
  do concurrent (i=1:6, j=1:5, k=1:3)
    t(i, j, k) = 10000*k + 100*(j0 + j) + i0 + i
  end do

  call layout%create(4, status); call ok()
  call layout%set_array("t", sluice_float32, status, [12, 10, 3], dims=["x", "y", "z"], units="K")
  call ok()
  call layout%add_consumers("analysis", 3, status); call ok()
  call client%connect(status); call ok()
  call client%open_writer("ocean", rank, writer, status); call ok()
  call writer%put(0, "t", t(1:6, 1:5, :), status, [i0 + 1, j0 + 1, 1], layout); call ok()
  call writer%close(status); call ok()
end program

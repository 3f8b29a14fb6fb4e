! Rank 2 of a model of 12 cells and 2 levels. Its last cell is a halo, which it does not put.
program model
  use sluice
  implicit none
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_declaration) :: layout
  type(sluice_status) :: status
  type(sluice_list) :: cells
  integer, parameter :: cell_id(4) = [10, 2, 7, 1], owned = 3
  double precision :: temp(2, 4)
  integer :: step, i, k

  call layout%create(participants=4, status=status); call check()
  call layout%set_array("temp", sluice_float64, status, shape=[2, 12]); call check()
  call layout%add_consumers("analysis", 1, status); call check()
  call client%connect(status); call check()
  call client%open_writer("mesh", 2, writer, status); call check()

  call cells%create(cell_id(:owned), status); call check()
  do step = 0, 1
    do concurrent (k=1:2, i=1:4)
      temp(k, i) = 1000*step + 100*(k - 1) + (cell_id(i) - 1)
    end do
    call writer%put(step, "temp", temp(:, :owned), status, declaration=layout, list=cells, dim=2)
    call check()
  end do
  call cells%free()
  call writer%close(status); call check()
  call client%free()
  call layout%free()
contains
  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

! Puts and gets against index lists.
program lists
  use checks
  implicit none
  call levels_first_and_last()
  call land_points()
  call mistakes()
contains

  subroutine levels_first_and_last()
    type(sluice_list) :: cells, section
    real(real64), target :: fast(2, 5), slow(5, 2)
    real(real64) :: whole(2, 4), along(3, 2)
    integer, parameter :: ids(5) = [3, 1, 0, 4, 2]
    integer :: i, k
    call begin("levels")
    call layout%set_array("fast", sluice_float64, status, [2, 4]); call ok()
    call layout%set_array("slow", sluice_float64, status, [4, 2]); call ok()
    fast = reshape([((10*ids(i) + k, k=1, 2), i=1, 5)], [2, 5])
    slow = transpose(fast)
    call cells%create(ids, status); call ok()
    call writer%put(0, [sluice_piece("fast", fast, list=cells, dim=2), &
                        sluice_piece("slow", slow, list=cells, dim=1)], status, layout); call ok()
    call cells%free()

    call open_next()
    call step%get("fast", whole, status); call ok()
    call expect(all(whole == reshape([11, 12, 21, 22, 31, 32, 41, 42], [2, 4])), "global order")
    call section%create([4_int64, 2_int64, 4_int64], status); call ok()
    along = -1
    call step%get("slow", along(:, 2:), status, start=[1, 2], list=section, dim=1); call ok()
    call expect(all(along == reshape([-1, -1, -1, 42, 22, 42], [3, 2])), "a section of one level")
    call section%free()
  end subroutine

  subroutine land_points()
    type(sluice_list) :: land
    integer(int32) :: map(3, 2)
    call begin("land")
    call layout%set_array("soil", sluice_int32, status, [3, 2], fill=-9_int32); call ok()
    call land%create([6, 2, 4], status, dims=2); call ok()
    call writer%put(0, "soil", int([32, 21, 12], int32), status, declaration=layout, list=land)
    call ok()
    call land%free()
    call open_next()
    call step%get("soil", map, status); call ok()
    call expect(all(map == reshape([-9, 21, -9, 12, -9, 32], [3, 2])), "points of two dimensions")
  end subroutine

  subroutine mistakes()
    type(sluice_list) :: cells
    real(real64) :: t(2, 2)
    t = 0
    call begin("mistakes")
    call layout%set_array("t", sluice_float64, status, [2, 4]); call ok()
    call cells%create([1, -1], status)
    call refused(sluice_invalid_argument, "indices count from 1")
    call writer%put(0, "t", t, status, declaration=layout, list=cells, dim=2)
    call refused(sluice_invalid_argument, "has not been created")
    call cells%create([2, 5], status); call ok()
    call writer%put(0, "t", t, status, declaration=layout, list=cells)
    call refused(sluice_invalid_argument, "dim must say")
    call writer%put(0, "t", t, status, declaration=layout, list=cells, dim=3)
    call refused(sluice_invalid_argument, "dim must say")
    call writer%put(0, "t", t, status, declaration=layout, dim=2)
    call refused(sluice_invalid_argument, "dim goes with a list")
    call writer%put(0, "t", t, status, declaration=layout, list=cells, dim=2)
    call refused(sluice_invalid_argument, "has the index 4, counting from 0")
    call cells%free()
  end subroutine

end program

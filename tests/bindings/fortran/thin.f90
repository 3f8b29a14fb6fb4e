! Gets of every Nth index, and statistics, also of NaNs in a program that traps them.
program thin
  use checks
  implicit none
  type(sluice_statistics) :: found
  type(sluice_request) :: request
  type(sluice_list) :: rows
  integer(int32), target, asynchronous :: field(7, 5), got(3, 2)
  integer :: i

  field = reshape([(i, i=1, 35)], [7, 5])
  call begin("ocean")
  call layout%set_array("n", sluice_int32, status, [7, 5]); call ok()
  call layout%set_array("r", sluice_float32, status, [3], shared=.true.); call ok()
  call writer%put(0, [sluice_piece("n", got, every=[2, 1])], status, declaration=layout)
  call refused(sluice_invalid_argument, "only for gets")
  call writer%put(0, "n", field, status, declaration=layout, seal=.false.); call ok()
  call writer%put(0, "r", [1.0_real32, transfer(-1_int32, 1.0_real32), 2.0_real32], status); call ok()
  call open_next()

  call step%get("n", got, status, start=[1, 2], every=[3, 2]); call ok()
  call expect(all(got == field(1::3, 2::2)), "every third of every second")
  call rows%create([5, 1], status); call ok()
  call step%start_get([sluice_piece("n", got, list=rows, dim=2, every=[2, 1])], request, status)
  call ok()
  call request%wait(status); call ok()
  call expect(all(got == field(1:5:2, [5, 1])), "every second of two rows")
  call step%get("n", got, status, start=[2, 1], every=[3, 1])
  call refused(sluice_invalid_argument, "past the end")
  call step%get("n", got, status, list=rows, dim=2, every=[1, 2])
  call refused(sluice_invalid_argument, "along the index list")
  call step%get("n", got, status, every=[0, 1])
  call refused(sluice_invalid_argument, "at least 1")

  call step%statistics("n", found, status); call ok()
  call expect(found%count == 35 .and. found%integer_maximum == 35 .and. nint(found%mean) == 18, "all")
  call step%statistics("n", found, status, start=[2, 3], count=[4, 1]); call ok()
  call expect(found%count == 4 .and. found%integer_minimum == field(2, 3), "a box")
  call step%statistics("n", found, status, start=[7, 4]); call ok()
  call expect(found%count == 2, "the rest")
  call step%statistics("n", found, status, count=[8, 1])
  call refused(sluice_invalid_argument, "outside")
  call step%statistics("r", found, status); call ok()
  call expect(found%count == 2 .and. nint(2*found%mean) == 3, "NaN is left out")
  call rows%free()
end program

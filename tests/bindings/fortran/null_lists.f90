! A list of indices is used, refused or absent, as the program meant it. It is never dropped.
program null_lists
  use checks
  implicit none
  integer, target, save :: two(1) = [2]
  integer, pointer :: initialised(:) => two  ! gfortran leaves it null.
  integer, allocatable, target, save :: unallocated(:)
  integer(int32), target :: got(2)
  type(sluice_statistics) :: found

  call begin("ocean")
  call layout%set_array("a", sluice_int32, status, [4]); call ok()
  call layout%set_array("b", sluice_int32, status, [3], fill=0_int32); call ok()
  call writer%put(0, "a", [1, 2, 3, 4], status, declaration=layout, seal=.false.); call ok()
  call writer%put(0, "b", [1, 2], status, start=initialised)
  if (.not. was_taken()) call writer%put(0, "b", [1, 2], status, start=two)
  call ok()
  call open_next()
  call step%get("b", got, status); call ok()
  call expect(all(got == [0, 1]), "a put's start")

  call step%get("a", got, status, start=initialised)
  if (was_taken()) call expect(all(got == [2, 3]), "a get's start")
  call step%get("a", got, status, every=initialised)
  if (was_taken()) call expect(all(got == [1, 3]), "a get's every")
  call step%get([sluice_piece("a", got, start=initialised)], status)
  if (was_taken()) call expect(all(got == [2, 3]), "a piece's start")
  call step%get([sluice_piece("a", got, start=[2_int64], every=initialised)], status)
  if (was_taken()) call expect(all(got == [2, 4]), "a piece's every")
  call step%statistics("a", found, status, start=initialised)
  if (was_taken()) call expect(found%count == 3, "the start of statistics")
  call step%statistics("a", found, status, count=initialised)
  if (was_taken()) call expect(found%count == 2, "the count of statistics")

  call pass_on()
  call pass_on(unallocated)
  call step%get("a", got, status, start=unallocated, every=unallocated)
  call expect_all_from_first()
contains
  logical function was_taken()
    was_taken = associated(initialised, two)
    if (was_taken) call ok()
    if (.not. was_taken) call refused(sluice_invalid_argument, "associate it in a statement")
  end function

  subroutine pass_on(shaped, sized, ranked)
    integer, intent(in), optional :: shaped(:), sized(1), ranked(..)
    call step%get("a", got, status, start=shaped, every=shaped)
    call expect_all_from_first()
    call step%get("a", got, status, start=sized, every=sized)
    call expect_all_from_first()
    call step%get("a", got, status, start=ranked, every=ranked)
    call expect_all_from_first()
    call step%get([sluice_piece("a", got, start=shaped, every=ranked)], status)
    call expect_all_from_first()
    call step%statistics("a", found, status, start=shaped, count=ranked); call ok()
    call expect(found%count == 4, "statistics without a box")
  end subroutine

  subroutine expect_all_from_first()
    call ok()
    call expect(all(got == [1, 2]), "an absent list")
    got = 0
  end subroutine
end program

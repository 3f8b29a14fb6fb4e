! A step is written piece by piece from one array, and no seal passes a mistaken add.
program drafts
  use checks
  implicit none
  real(real32), target :: level(4, 3)
  real(real32) :: got(4, 3, 5)
  type(sluice_draft) :: draft
  integer :: k

  call begin("ocean")
  call layout%create(1, status); call ok()
  call layout%add_consumers("analysis", 1, status); call ok()
  call layout%set_array("t", sluice_float32, status, shape(got)); call ok()
  call layout%set_array("s", sluice_float32, status, shape(level)); call ok()
  call draft%seal(status)
  call refused(sluice_invalid_argument, "draft")

  call writer%begin(0, draft, status, layout); call ok()
  call draft%add("s", level, status, buffer=-1)
  call refused(sluice_invalid_argument, "buffer")
  call draft%seal(status)
  call refused(sluice_invalid_argument, "wrong argument")

  call writer%begin(0, draft, status, layout); call ok()
  do k = 1, 5
    level = real(k, real32)
    call draft%add("t", reshape(level, [4, 3, 1]), status, start=[1, 1, k]); call ok()
  end do
  call draft%add([sluice_piece("s", level)], status); call ok()
  level = -1
  call draft%seal(status); call ok()

  call open_next()
  call step%get("t", got, status); call ok()
  call expect(all([(all(nint(got(:, :, k)) == k), k=1, 5)]), "each level is as it was added")
  call step%get("s", level, status); call ok()
  call expect(all(nint(level) == 5), "the array was copied by its add")
end program

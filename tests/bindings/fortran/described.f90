! Attributes of every kind come back as they were given, and an observer finds its steps.
program described
  use, intrinsic :: iso_fortran_env
  use checks
  implicit none
  type(sluice_observer) :: observer
  type(sluice_attribute) :: one
  type(sluice_attribute), allocatable :: every(:)
  integer(int64), allocatable :: numbers(:)
  integer(int16) :: strided(5) = [1_int16, 0_int16, -2_int16, 0_int16, 3_int16]
  real(real32) :: none(0), table(2, 2) = 0

  call begin("ocean")
  call layout%set_array("t", sluice_int32, status); call ok()
  call layout%set_attribute("flags", [character(8) :: "land", "sea ice"], status, "t"); call ok()
  call layout%set_attribute("seed", 1, status); call ok()
  call layout%set_attribute("seed", huge(1_int64), status); call ok()
  call layout%set_attribute("strided", strided(::2), status); call ok()
  call layout%set_attribute("none", none, status); call ok()
  call layout%set_attribute("phase", (1.0_real32, -2.0_real32), status); call ok()
  call layout%set_attribute("blank", "  ", status); call ok()
  call layout%set_attribute("table", table, status)
  call refused(sluice_invalid_argument, "scalar or a list")
  call layout%set_attribute("units", "K", status, array="salt")
  call refused(sluice_invalid_argument, "no array 'salt'")
  call writer%put(3, "t", 30_int32, status, declaration=layout); call ok()
  call writer%put(5, "t", 50_int32, status, declaration=layout); call ok()
  call writer%close(status); call ok()

  call client%open_observer("ocean", observer, status); call ok()
  call observer%steps(numbers, status); call ok()
  call expect(size(numbers) == 2 .and. sum(numbers) == 8, "an observer lists the steps")
  call observer%open(3, step, status); call ok()
  call observer%next(step, status); call ok()
  call expect(step%number() == 5, "an observer's next step is the newest")

  call step%attributes(every, status); call ok()
  call expect(size(every) == 5, "an attribute that is set again is replaced")
  call expect(every(1)%integers(1) == huge(1_int64) .and. .not. every(1)%is_list, "integers are exact")
  call expect(all(every(2)%integers == [1, -2, 3]) .and. every(2)%dtype == sluice_int16, "a section")
  call expect(size(every(3)%reals) == 0 .and. every(3)%is_list, "a list may be empty")
  call expect(abs(every(4)%complexes(1) - (1, -2)) < tiny(1.0), "a complex number")
  call expect(every(5)%is_text .and. len(every(5)%text) == 0, "a text may be empty")
  call step%attribute("flags", one, status, array="t"); call ok()
  call expect(len(one%text) == 4 .and. one%texts(2) == "sea ice", "a list of texts")
  call step%attribute("flags", one, status)
  call refused(sluice_no_such_array, "no attribute 'flags'")

  call observer%next(step, status)
  call refused(sluice_end_of_stream, "closed")
  call observer%free()
end program

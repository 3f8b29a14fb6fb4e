! Texts, whose letters lie along the first dimension, and an array that is put only once.
program texts
  use checks
  implicit none
  character(5), target, asynchronous :: names(3), got(3)
  character(8) :: date
  type(sluice_array) :: array
  real(real64) :: depth(2)

  names = ["Oslo ", "Quito", "Rome "]
  call begin("ocean")
  call layout%set_array("names", sluice_text, status, [5, 3], fixed=.true.); call ok()
  call layout%set_array("date", sluice_text, status, [8]); call ok()
  call layout%set_array("depth", sluice_float64, status, [2], fixed=.true.); call ok()
  call writer%put(0, [sluice_piece("names", names)], status, declaration=layout, seal=.false.)
  call ok()
  call writer%put(0, "depth", [5d0, 15d0], status, seal=.false.); call ok()
  call writer%put(0, "date", "Mon", status); call ok()
  call writer%put(1, "depth", [5d0, 16d0], status, declaration=layout)
  call refused(sluice_conflict, "is fixed")
  call writer%put(1, "date", "Tuesday!", status, declaration=layout); call ok()

  call open_next()
  call step%get("date", date, status); call ok()
  call expect(date == "Mon"//repeat(achar(0), 5), "a short text ends in NULs")
  call open_next()
  call step%get("date", date, status); call ok()
  call step%get("depth", depth, status); call ok()
  call expect(date == "Tuesday!" .and. all(nint(depth) == [5, 15]), "the second step")
  call step%get("names", got, status); call ok()
  call expect(all(got == names), "all names")
  call step%get("names", got(3:1:-2), status, start=[1, 2]); call ok()
  call expect(all(got == ["Rome ", "Quito", "Quito"]), "a section of names")
  call step%inquire("names", array, status); call ok()
  call expect(array%fixed .and. array%dtype == sluice_text, "its description")
end program

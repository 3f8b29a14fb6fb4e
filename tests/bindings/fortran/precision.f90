! An array has the precision that it declares, and a reader can see which.
program less_precision
  use checks
  implicit none
  type(sluice_array) :: array
  real(real32) :: got(2)
  real(real64) :: wide(2)

  call begin("ocean")
  call layout%set_array("t", sluice_float32, status, [2], keep_bits=-1)
  call refused(sluice_invalid_argument, "keep_bits")
  call layout%set_array("t", sluice_float32, status, [2], keep_bits=3); call ok()
  call writer%put(0, "t", [1.1_real32, 19.5_real32], status, declaration=layout); call ok()

  call reader%next(step, status); call ok()
  call step%inquire("t", array, status); call ok()
  call expect(array%keep_bits == 3, "the array says how many bits it has")
  call step%get("t", got, status); call ok()
  call expect(all(abs(got - [1.125, 20.0]) < tiny(1.0)), "the values are rounded")

  call layout%set_array("t", sluice_float32, status, [2], keep_bits=3, convertible=.true.); call ok()
  call writer%put(1, "t", [1.1_real64, 19.5_real64], status, declaration=layout); call ok()
  call step%release(status); call ok()
  call reader%next(step, status); call ok()
  call step%inquire("t", array, status); call ok()
  call step%get("t", wide, status); call ok()
  call expect(array%convertible .and. all(abs(wide - got) < tiny(1.0)), "either kind of real")
end program

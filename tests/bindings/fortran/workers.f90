! A step that one worker drops goes to another, which waits for two streams at once.
program workers
  use checks
  implicit none
  type(sluice_reader) :: both(2)
  integer :: which

  call begin("workers")
  call layout%set_array("n", sluice_int32, status, [1]); call ok()
  call client%open_worker("workers", "pool", reader, status); call ok()
  call writer%put(0, "n", [0], status, declaration=layout); call ok()
  call open_next()
  call expect(step%delivery() == 1, "the first delivery")
  call step%free()

  call client%open_reader("silent", "analysis", 0, both(1), status); call ok()
  call client%open_worker("workers", "pool", both(2), status, stand_by=.false.); call ok()
  call client%next_of_any(both, which, step, status); call ok()
  call expect(which == 2, "the worker has a step")
  call expect(step%delivery() == 2, "the second delivery is marked")
  call step%release(status); call ok()
  call client%next_of_any(both(1:0), which, step, status)
  call refused(sluice_invalid_argument, "no readers")
  call expect(which == 0, "that is no reader's error")

  call client%open_worker("workers", "pool", reader, status, max_deliveries=0)
  call refused(sluice_invalid_argument, "max_deliveries")
  call client%open_worker("workers", "pool", reader, status, time_limit=600.0, max_deliveries=2)
  call ok()
  call writer%put(1, "n", [1], status, declaration=layout); call ok()
  do which = 1, 2
    call open_next()
    call expect(step%delivery() == which, "with a limit, it tries its own step again")
    call step%free()
  end do
  call writer%close(status); call ok()
  call reader%next(step, status)
  call refused(sluice_conflict, "aside")
end program

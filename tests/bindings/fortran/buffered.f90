! A put with a buffer gives its arrays back while it waits for room, and is retried without them.
program buffered
  use checks
  implicit none
  real(real32), target, asynchronous :: t(50000)
  real(real32) :: got(size(t))
  type(sluice_request) :: request
  integer :: i

  call begin("ocean")
  call layout%create(1, status, queue_limit=1); call ok()
  call layout%add_consumers("analysis", 1, status); call ok()
  call layout%set_array("t", sluice_float32, status, shape(t)); call ok()
  call request%wait_copied(status); call ok()
  call writer%seal(0, status, declaration=layout); call ok()

  t = [(real(i, real32), i=1, size(t))]
  call writer%start_put(1, [sluice_piece("t", t)], request, status, layout, buffer=-1)
  call refused(sluice_invalid_argument, "buffer")
  call writer%start_put(1, [sluice_piece("t", t)], request, status, layout, timeout=0.1, &
                        buffer=2*size(t)); call ok()
  call request%wait_copied(status); call ok()
  t = -1
  call request%wait(status)
  call expect(status%retryable(), "the put has found no room")

  call open_next()
  call step%release(status); call ok()
  call request%retry(status); call ok()
  call request%wait(status); call ok()
  call open_next()
  call step%get("t", got, status); call ok()
  call expect(all(nint(got) == [(i, i=1, size(t))]), "the step has the values that were put")
end program

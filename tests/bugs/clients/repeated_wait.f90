! Repeats request%wait after a retryable error, and prints what the repeat says.
program repeated_wait
  use sluice
  implicit none
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_declaration) :: layout
  type(sluice_request) :: request
  type(sluice_status) :: status
  real(8), target, asynchronous :: values(4) = 7

  call layout%create(1, status, queue_limit=1); call check()
  call layout%set_array("a", sluice_float64, status, shape=[4]); call check()
  call layout%add_consumers("g", 1, status); call check()
  call client%connect(status); call check()
  call client%open_writer("s", 0, writer, status); call check()
  call writer%put(0, "a", values, status, declaration=layout); call check()

  ! Nobody reads step 0, so step 1 gets no room.
  call writer%start_put(1, [sluice_piece("a", values)], request, status, layout, timeout=1.)
  call check()
  call request%wait(status)
  if (.not. status%retryable()) error stop "the put was to time out"
  call request%wait(status)
  print '(a)', trim(merge("failed", "saved ", status%failed()))
contains
  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine
end program

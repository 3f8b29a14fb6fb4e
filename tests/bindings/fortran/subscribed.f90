! A group that the model does not name joins, skips steps, and leaves.
program subscribed
  use checks
  implicit none
  integer(int64), allocatable :: ranges(:, :)
  integer(int64) :: first
  integer :: n

  call begin("subscribed")
  call layout%set_array("n", sluice_int32, status, [1]); call ok()
  call client%subscribe("subscribed", "monitor", status, every=2, max_lag=1, first_step=1, &
                        arrays=["other", "n    "], begins_at=first); call ok()
  call expect(first == 1, "it begins where it asked to")
  do n = 0, 7
    call writer%put(n, "n", [n], status, declaration=layout); call ok()
  end do
  call client%subscribe("subscribed", "late", status, ranks=2, from_oldest=.true., &
                        begins_at=first); call ok()
  call expect(first == 0, "it takes the backlog")

  call client%open_reader("subscribed", "monitor", 1, reader, status, ranks=1)
  call refused(sluice_invalid_argument, "ranks=1")
  call client%open_reader("subscribed", "monitor", 0, reader, status, ranks=1); call ok()
  call reader%skipped(ranges, status); call ok()
  call expect(size(ranges, 2) == 1 .and. all(ranges(:, 1) == [2, 4, 2]), "2 and 4 are untold")
  call open_next()
  call expect(step%number() == 6, "the newest step is left")
  call step%skipped(ranges, status); call ok()
  call expect(size(ranges, 2) == 1 .and. all(ranges(:, 1) == [2, 4, 2]), "2 and 4 were skipped")
  call reader%skipped(ranges, status); call ok()
  call expect(size(ranges, 2) == 0, "nothing is untold")

  call client%unsubscribe("subscribed", "monitor", status); call ok()
  call reader%next(step, status)
  call refused(sluice_aborted, "unsubscribed")
  call client%subscribe("subscribed", "wrong", status, max_lag=0)
  call refused(sluice_invalid_argument, "max_lag")
  call client%subscribe("subscribed", "wrong", status, ranks=-1)
  call refused(sluice_invalid_argument, "ranks")
end program

! Sizes and indices that do not fit in 32 bits.
program sizes
  use checks
  implicit none
  integer(int64), parameter :: gib = 2_int64**30, first = 2_int64**40 + 7
  integer(int8), allocatable :: bytes(:)
  integer(int8) :: pattern(251)
  integer(int64) :: length, at, last
  integer :: n

  pattern = [(int(n - 125, int8), n=1, size(pattern))]
  allocate (bytes(4*gib + 1))
  do n = 1, 2
    length = 2*n*gib + 1
    call begin("sizes"//achar(48 + n), expected_bytes=length)
    call layout%set_array("bytes", sluice_int8, status, [2*first]); call ok()
    do at = 1, length, size(pattern)
      last = min(at + size(pattern) - 1, length)
      bytes(at:last) = pattern(:last - at + 1)
    end do
    call writer%put(0, "bytes", bytes(:length), status, [first], layout, timeout=300.0); call ok()
    bytes = 127
    call open_next()
    call step%get("bytes", bytes(:length), status, [first], timeout=300.0); call ok()
    do at = 1, length, size(pattern)
      last = min(at + size(pattern) - 1, length)
      call expect(all(bytes(at:last) == pattern(:last - at + 1)), "every byte arrives")
    end do
    call step%release(status); call ok()
  end do
end program

! Values arrive where they belong, whatever their kind, rank and place in memory.
program arrays
  use checks
  implicit none

  call sections_need_no_temporary()
  call every_kind()
  call logicals_and_short_floats()
  call every_rank()
  call sections_and_bounds()
  call expressions_and_components()
  call pieces_of_components_are_right_or_refused()
  call a_step_is_declared_ahead()
  call shapes_and_starts_from_components()
  call work_array_is_free_when_put_returns()
  call background_calls()
  call empty_participants()
  call holes_and_descriptions()
  call shapes_change_between_steps()

contains

  subroutine sections_need_no_temporary()
    integer, parameter :: n = 512, levels = 48  ! 96 MiB
    real(real64), allocatable :: t(:, :, :)
    integer :: before, k
    call begin("halo")
    call layout%set_array("t", sluice_float64, status, [n, n, levels]); call ok()
    allocate (t(0:n + 1, 0:n + 1, levels), source=-1d0)
    do k = 1, levels
      t(1:n, 1:n, k) = k
    end do
    before = peak_mib()
    call writer%put(0, "t", t(1:n, 1:n, :), status, declaration=layout); call ok()
    t = -2
    call open_next()
    call step%get("t", t(1:n, 1:n, :), status); call ok()
    call expect(peak_mib() - before < 48, "memory grows by less than half the array")
    call expect(all([(all(t(1:n, 1:n, k) == k), k=1, levels)]), "the interior arrives")
    call expect(count(t == -2) == size(t) - n*n*levels, "the halo is left alone")
    call step%release(status); call ok()
  end subroutine

  subroutine every_kind()
    integer(int8), target :: i8(2)
    integer(int16), target :: i16(2)
    integer(int32), target :: i32(2)
    integer(int64), target :: i64(2)
    real(real32), target :: r32(2)
    real(real64), target :: r64(2)
    complex(real32), target :: c32(2)
    complex(real64), target :: c64(2)
    character(3), parameter :: names(8) = ["i8 ", "i16", "i32", "i64", "r32", "r64", "c32", "c64"]
    integer, parameter :: dtypes(8) = [sluice_int8, sluice_int16, sluice_int32, sluice_int64, &
                                       sluice_float32, sluice_float64, sluice_complex64, &
                                       sluice_complex128]
    type(sluice_piece) :: pieces(8)
    integer :: n
    call begin("kinds")
    do n = 1, 8
      call layout%set_array(names(n), dtypes(n), status, [2]); call ok()
    end do
    pieces = [sluice_piece("i8", i8), sluice_piece("i16", i16), sluice_piece("i32", i32), &
              sluice_piece("i64", i64), sluice_piece("r32", r32), sluice_piece("r64", r64), &
              sluice_piece("c32", c32), sluice_piece("c64", c64)]
    i8 = [-1_int8, 2_int8]; i16 = [-3_int16, 4_int16]; i32 = [-5, 6]; i64 = [-7_int64, huge(i64)]
    r32 = [0.5, 9.0]; r64 = [0.25, 10.0]; c32 = [(1, 2), (3, 4)]; c64 = [(5, 6), (7, 8)]
    call writer%put(0_int64, pieces, status, layout); call ok()
    i8 = 0; i16 = 0; i32 = 0; i64 = 0; r32 = 0; r64 = 0; c32 = 0; c64 = 0
    call open_next()
    call step%get(pieces, status); call ok()
    call expect(all(i8 == [-1, 2]) .and. all(i16 == [-3, 4]) .and. all(i32 == [-5, 6]) &
                .and. all(i64 == [-7_int64, huge(i64)]), "integers arrive")
    call expect(all(r32 == [0.5, 9.0]) .and. all(r64 == [0.25, 10.0]), "reals arrive")
    call expect(all(c32 == [(1, 2), (3, 4)]) .and. all(c64 == [(5, 6), (7, 8)]), "complex arrive")
  end subroutine

  subroutine logicals_and_short_floats()
    use, intrinsic :: iso_c_binding, only: c_bool
    logical(c_bool) :: wet(3)
    real(real32) :: half(3)
    real(real64) :: brain(3)
    call begin("short")
    call layout%set_array("half", sluice_float16, status, [3], fill=1e20)
    call refused(sluice_invalid_argument, "cannot hold its fill value")
    call layout%set_array("wet", sluice_bool, status, [3], fill=.true.); call ok()
    call layout%set_array("half", sluice_float16, status, [3], fill=-999.0, convertible=.true.)
    call ok()
    call layout%set_array("brain", sluice_bfloat16, status, [3], fill=0d0, convertible=.true.)
    call ok()
    call writer%put(0, "wet", logical([.true., .false.], c_bool), status, declaration=layout, &
                    seal=.false.); call ok()
    call writer%put(0, "half", [0.5d0, 2049d0], status, seal=.false.); call ok()
    call writer%put(0, "brain", [0.5, 257.0], status); call ok()
    call open_next()
    call step%get("wet", wet, status); call ok()
    call step%get("half", half, status); call ok()
    call step%get("brain", brain, status); call ok()
    call expect(all(logical(wet) .eqv. [.true., .false., .true.]), "logicals arrive")
    call expect(all(half == [0.5, 2048.0, -999.0]), "float16 is rounded")
    call expect(all(brain == [0.5, 256.0, 0.0]), "bfloat16 is rounded")
  end subroutine

  subroutine every_rank()
    integer, parameter :: extents(8) = [2, 3, 2, 3, 2, 3, 2, 3]
    integer :: a(2, 3, 2, 3, 2, 3, 2, 3), b(2, 3, 2, 3, 2, 3, 2, 3), n
    a = reshape([(n, n=1, size(a))], extents)
    call begin("ranks")
    do n = 0, 8
      call layout%set_array(achar(48 + n), sluice_int32, status, extents(:n)); call ok()
    end do
    call put("0", a(2, 3, 2, 3, 2, 3, 2, 3))
    call put("1", a(:, 3, 2, 3, 2, 3, 2, 3))
    call put("2", a(:, :, 2, 3, 2, 3, 2, 3))
    call put("3", a(:, :, :, 3, 2, 3, 2, 3))
    call put("4", a(:, :, :, :, 2, 3, 2, 3))
    call put("5", a(:, :, :, :, :, 3, 2, 3))
    call put("6", a(:, :, :, :, :, :, 2, 3))
    call put("7", a(:, :, :, :, :, :, :, 3))
    call put("8", a)
    call writer%seal(0, status); call ok()
    call open_next()
    b = 0
    call get("0", b(2, 3, 2, 3, 2, 3, 2, 3)); call expect(count(a == b) == 1, "rank 0")
    call get("1", b(:, 3, 2, 3, 2, 3, 2, 3)); call expect(count(a == b) == 2, "rank 1")
    call get("2", b(:, :, 2, 3, 2, 3, 2, 3)); call expect(count(a == b) == 6, "rank 2")
    call get("3", b(:, :, :, 3, 2, 3, 2, 3)); call expect(count(a == b) == 12, "rank 3")
    call get("4", b(:, :, :, :, 2, 3, 2, 3)); call expect(count(a == b) == 36, "rank 4")
    call get("5", b(:, :, :, :, :, 3, 2, 3)); call expect(count(a == b) == 72, "rank 5")
    call get("6", b(:, :, :, :, :, :, 2, 3)); call expect(count(a == b) == 216, "rank 6")
    call get("7", b(:, :, :, :, :, :, :, 3)); call expect(count(a == b) == 432, "rank 7")
    call get("8", b); call expect(all(a == b), "rank 8")
  end subroutine

  subroutine put(name, values)
    character(*), intent(in) :: name
    integer, intent(in) :: values(..)
    call writer%put(0, name, values, status, declaration=layout, seal=.false.); call ok()
  end subroutine

  subroutine get(name, values)
    character(*), intent(in) :: name
    integer, intent(inout) :: values(..)
    call step%get(name, values, status); call ok()
  end subroutine

  subroutine sections_and_bounds()
    integer, allocatable, target :: a(:, :), b(:, :)
    integer, pointer :: shifted(:, :)
    integer :: n
    allocate (a(-2:5, 0:5), b(10:17, -9:-4), source=0)
    a(:, :) = reshape([(n, n=1, size(a))], shape(a))
    shifted(7:, 7:) => a(5:-2:-2, ::2)
    call begin("sections")
    call layout%set_array("whole", sluice_int32, status, [8, 6]); call ok()
    call layout%set_array("mixed", sluice_int32, status, [4, 9]); call ok()
    call writer%put(0, "whole", a, status, declaration=layout, seal=.false.); call ok()
    call writer%put(0, "mixed", a(5:-2:-2, 5:0:-2), status, seal=.false.); call ok()
    call writer%put(0, "mixed", shifted, status, start=[1_int64, 4_int64], seal=.false.); call ok()
    call writer%put(0, [sluice_piece("mixed", a(::2, 1:3), [1, 7])], status); call ok()
    call open_next()
    call step%get("whole", b, status); call ok()
    call expect(all(a == b), "an array's own bounds do not matter")
    b = 0
    call step%get([sluice_piece("whole", b)], status); call ok()
    call expect(all(a == b), "nor do they in a piece")
    call step%get("mixed", b(17:14:-1, :), status, start=[1, 4]); call ok()
    call expect(all(b(17:14:-1, -9:-7) == shifted), "a pointer's section arrives")
    call expect(all(b(17:14:-1, -6:-4) == a(::2, 1:3)), "a piece's section arrives")
    call step%get("mixed", b(:13, :-7), status); call ok()
    call expect(all(b(:13, :-7) == a(5:-2:-2, 5:0:-2)), "a reversed section arrives")
  end subroutine

  subroutine expressions_and_components()
    type :: cell
      integer :: other(3)
      real :: depth
    end type
    type(cell) :: cells(3)
    real :: a(2, 3), b(3, 2)
    a = reshape([1, 2, 3, 4, 5, 6], [2, 3])
    cells = [cell(7, 1), cell(7, 2), cell(7, 3)]
    call begin("expressions")
    call layout%set_array("twice", sluice_float32, status, [2, 3]); call ok()
    call layout%set_array("turned", sluice_float32, status, [3, 2]); call ok()
    call layout%set_array("depth", sluice_float32, status, [3]); call ok()
    call layout%set_array("time", sluice_float64, status); call ok()
    call writer%put(0, "twice", 2*a, status, declaration=layout, seal=.false.); call ok()
    call writer%put(0, "turned", transpose(a), status, seal=.false.); call ok()
    call writer%put(0, "depth", cells%depth, status, seal=.false.); call ok()
    call writer%put(0, "time", 1.5d0, status); call ok()
    call open_next()
    call step%get("turned", b, status); call ok()
    call expect(all(b == transpose(a)), "a transpose arrives")
    call step%get("twice", a, status); call ok()
    call expect(all(a == 2*transpose(b)), "an expression arrives")
    cells%depth = 0
    call step%get("depth", cells%depth, status); call ok()
    call expect(all(cells%depth == [1, 2, 3]) .and. all(cells%other(1) == 7), "a component arrives")
  end subroutine

  ! gfortran misplaces these, so there they must be refused. Ordinary single elements never are.
  subroutine pieces_of_components_are_right_or_refused()
    type :: cell
      integer :: other = 7
      complex :: z = 0  ! Its stride is not a multiple of its size.
    end type
    type(cell), target :: cells(3, 2)
    complex, target :: plain(3, 2)
    complex :: sent(3, 2)
    sent = reshape([1, 2, 3, 4, 5, 6], [3, 2])
    call begin("components")
    call layout%set_array("line", sluice_complex64, status, [3]); call ok()
    call layout%set_array("grid", sluice_complex64, status, [3, 2]); call ok()
    call writer%put(0, "line", sent(:, 1), status, declaration=layout, seal=.false.); call ok()
    call writer%put(0, "grid", sent, status); call ok()
    call open_next()

    call step%get([sluice_piece("line", cells(2:2, 1)%z, [2])], status)
    call right_or_refused(cells(2, 1)%z == sent(2, 1))
    call step%get([sluice_piece("grid", cells(3:3:2, 2:2)%z, [3, 2])], status)
    call right_or_refused(cells(3, 2)%z == sent(3, 2))
    call step%get([sluice_piece("line", cells(:, 1)%z)], status)
    call right_or_refused(all(cells(:, 1)%z == sent(:, 1)))
    call step%get([sluice_piece("grid", cells%z)], status)
    call right_or_refused(all(cells%z == sent))
    call expect(all(cells%other == 7), "their neighbours are left alone")

    plain = 0
    call step%get([sluice_piece("line", plain(2:2, 1), [2]), &
                   sluice_piece("grid", plain(3:3:2, 2:2), [3, 2])], status); call ok()
    call expect(plain(2, 1) == 2 .and. plain(3, 2) == 6 .and. sum(plain) == 8, "one element arrives")
  end subroutine

  subroutine right_or_refused(right)
    logical, intent(in) :: right
    if (status%failed()) call refused(sluice_invalid_argument, "section of components")
    call expect(status%failed() .or. right, "a section of components arrives, or is refused")
  end subroutine

  subroutine a_step_is_declared_ahead()
    integer :: n
    call begin("ahead")
    call layout%set_array("n", sluice_int32, status); call ok()
    call client%declare("ahead   ", 3, layout, status); call ok()
    call layout%set_array("n", sluice_int64, status); call ok()
    call client%declare("ahead", 3_int64, layout, status)
    call refused(sluice_conflict, "'n'")
    call writer%put(3, "n", 42, status); call ok()
    call open_next()
    call step%get("n", n, status); call ok()
    call expect(step%number() == 3 .and. n == 42, "a put needs no declaration of its own")
  end subroutine

  subroutine shapes_and_starts_from_components()
    type :: axis
      integer :: unused = 9, length, first
    end type
    type(axis) :: axes(2)
    type(sluice_array) :: array
    integer :: a(3, 4)
    axes = [axis(length=3, first=2), axis(length=4, first=3)]
    call begin("axes")
    call layout%set_array("a", sluice_int32, status, axes%length, fill=0); call ok()
    call writer%put(0, "a", reshape([5], [1, 1]), status, axes%first, layout); call ok()
    call open_next()
    call step%inquire("a", array, status); call ok()
    call expect(all(array%shape == [3, 4]), "the shape is the components'")
    call step%get("a", a, status); call ok()
    call expect(a(2, 3) == 5 .and. sum(a) == 5, "and so is the start")
  end subroutine

  subroutine work_array_is_free_when_put_returns()
    real, allocatable :: work(:)
    allocate (work(1000000))
    call begin("work")
    call layout%set_array("T", sluice_float32, status, shape(work)); call ok()
    call layout%set_array("S", sluice_float32, status, shape(work)); call ok()
    work = 20
    call writer%put(0, "T", work, status, declaration=layout, seal=.false.); call ok()
    work = 35
    call writer%put(0, "S", work, status); call ok()
    call open_next()
    call step%get("T", work, status); call ok()
    call expect(all(work == 20), "T is what it was when put")
    call step%get("S", work, status); call ok()
    call expect(all(work == 35), "so is S")
  end subroutine

  subroutine background_calls()
    real, allocatable, target, asynchronous :: work(:, :)
    type(sluice_request) :: requests(0:1)
    integer :: n
    allocate (work(100000, 0:1))
    call begin("background")
    call layout%set_array("T", sluice_float32, status, [size(work, 1)]); call ok()
    do n = 0, 5
      call requests(mod(n, 2))%wait(status); call ok()
      work(:, mod(n, 2)) = n
      call writer%start_put(n, [sluice_piece("T", work(:, mod(n, 2)))], requests(mod(n, 2)), &
                            status, layout)
      call ok()
    end do
    call writer%start_put(6, [sluice_piece("T", work(:, 0))], requests(0), status, layout)
    call refused(sluice_invalid_argument, "in use")
    call requests(0)%wait(status); call ok()
    call requests(1)%wait(status); call ok()
    call writer%close(status); call ok()
    do n = 0, 5
      call open_next()
      call step%start_get([sluice_piece("T", work(:, 0))], requests(0), status); call ok()
      call requests(0)%wait(status); call ok()
      call expect(requests(0)%done(), "a request that was waited for is done")
      call expect(step%number() == n, "steps come in order")
      call expect(all(work(:, 0) == n), "each step has its own values")
      call step%release(status); call ok()
    end do
    call reader%next(step, status)
    call refused(sluice_end_of_stream, "background")
  end subroutine

  subroutine empty_participants()
    integer :: a(4), rank
    type(sluice_writer) :: others(7)
    a = [1, 2, 3, 4]
    call begin("empty", participants=8)
    call layout%set_array("a", sluice_int32, status, [4]); call ok()
    call writer%put(0, "a", a, status, declaration=layout); call ok()
    do rank = 1, 7
      call reader%open(0, step, status, timeout=0.05)
      call expect(status%retryable(), "the step waits for ranks that have nothing")
      call client%open_writer("empty", rank, others(rank), status); call ok()
      call others(rank)%put(0, "a", a(5:4), status, start=[5]); call ok()
    end do
    call open_next()
    call step%get("a", a(1:0), status); call ok()
    call step%release(status); call ok()
    call reader%open(0, step, status)
    call refused(sluice_already_freed, "empty")
  end subroutine

  subroutine holes_and_descriptions()
    real :: t(4, 3)
    integer(int64), allocatable :: start(:, :), count(:, :)
    type(sluice_array) :: array
    call begin("holes")
    call layout%set_array("t", sluice_float32, status, [4, 3], fill=-9.0, dims=["lon", "y  "], &
                          units="K   ")
    call ok()
    call layout%set_array("bare", sluice_int8, status, [2]); call ok()
    t = 1
    call writer%put(0, "t", t(:, :2), status, declaration=layout); call ok()
    call open_next()
    call step%get("t", t, status); call ok()
    call expect(all(t(:, :2) == 1) .and. all(t(:, 3) == -9), "a hole reads as the fill value")
    call step%holes("t", start, count, status); call ok()
    call expect(size(start, 2) == 1, "there is one hole")
    call expect(all(start(:, 1) == [1, 3]) .and. all(count(:, 1) == [4, 1]), "it is the last row")
    call expect(step%array_count() == 2, "both arrays are listed")
    call step%inquire(1, array, status); call ok()
    call expect(array%name == "t" .and. array%dtype == sluice_float32 .and. len(array%units) == 1 &
                .and. all(array%shape == [4, 3]) .and. all(array%dims == ["lon", "y  "]), &
                "the description is in Fortran order")
    call step%inquire(3, array, status)
    call refused(sluice_no_such_array, "only 2")
  end subroutine

  subroutine shapes_change_between_steps()
    integer, parameter :: lengths(4) = [200, 100, 0, 300]
    real :: floats(300)
    type(sluice_array) :: array
    integer :: n
    floats = 1
    call begin("floats")
    do n = 1, 4
      call layout%set_array("floats", sluice_float32, status, lengths(n:n)); call ok()
      call writer%put(n, "floats", floats(:lengths(n)), status, declaration=layout); call ok()
      call open_next()
      call step%inquire("floats", array, status); call ok()
      call expect(all(array%shape == lengths(n:n)), "each step has its own shape")
    end do
  end subroutine

end program

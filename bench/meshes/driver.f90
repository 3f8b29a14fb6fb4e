! The Fortran driver: STREAM RANK_FILE. Its types are those of rank.h, whose axes are in C order.
program driver
  use, intrinsic :: iso_c_binding
  use sluice
  implicit none
  type, bind(c) :: mesh_array
    integer(c_int64_t) :: element_bytes, every, has_fill, shape(3)
  end type
  type, bind(c) :: mesh_list
    integer(c_int64_t) :: axes, count
    type(c_ptr) :: indices
  end type
  type, bind(c) :: mesh_piece
    integer(c_int64_t) :: array, axes, list, axis, start(3), count(3)
    type(c_ptr) :: data
  end type
  type, bind(c) :: mesh_rank
    integer(c_int64_t) :: is_writer, rank, writers, readers, steps, period
    integer(c_int64_t) :: array_count, list_count, piece_count
    type(c_ptr) :: arrays, lists, pieces
  end type
  interface
    type(c_ptr) function load_rank(path) bind(c, name="LoadRank")
      import
      character(c_char), intent(in) :: path(*)
    end function
    subroutine fill_step(step) bind(c, name="FillStep")
      import
      integer(c_int64_t), value :: step
    end subroutine
    subroutine verify_step(step) bind(c, name="VerifyStep")
      import
      integer(c_int64_t), value :: step
    end subroutine
  end interface

  type(mesh_rank), pointer :: own
  type(mesh_array), pointer :: arrays(:)
  type(mesh_list), pointer :: given_lists(:)
  type(mesh_piece), pointer :: given_pieces(:)
  integer(c_int64_t), pointer :: indices(:)
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_reader) :: reader
  type(sluice_step) :: step
  type(sluice_status) :: status
  type(sluice_declaration), allocatable :: layouts(:)
  type(sluice_list), allocatable, target :: lists(:)
  type(sluice_piece), allocatable :: pieces(:)
  character(12), allocatable :: names(:)
  character(4096) :: stream, path
  integer(c_int64_t) :: number, n, used

  call get_command_argument(1, stream)
  call get_command_argument(2, path)
  call c_f_pointer(load_rank(trim(path)//c_null_char), own)
  call c_f_pointer(own%arrays, arrays, [own%array_count])
  call c_f_pointer(own%lists, given_lists, [own%list_count])
  call c_f_pointer(own%pieces, given_pieces, [own%piece_count])
  allocate (names(own%array_count), layouts(0:own%period - 1))
  allocate (lists(own%list_count), pieces(own%piece_count))
  do n = 1, own%array_count
    write (names(n), '("a", i0)') n - 1
  end do
  do number = 0, own%period - 1
    call declare(layouts(number))
  end do
  do n = 1, own%list_count
    call c_f_pointer(given_lists(n)%indices, indices, [given_lists(n)%count])
    call lists(n)%create(indices + 1, status, dims=int(given_lists(n)%axes)); call check()
  end do

  call client%connect(status); call check()
  if (own%is_writer /= 0) then
    call client%open_writer(stream, int(own%rank), writer, status); call check()
    do number = 0, own%steps - 1
      call fill_step(number)
      call make_pieces()
      call writer%put(number, pieces(:used), status, layouts(mod(number, own%period))); call check()
    end do
    call writer%close(status); call check()
  else
    call client%open_reader(stream, "bench", int(own%rank), reader, status); call check()
    do number = 0, own%steps - 1
      call reader%open(number, step, status); call check()
      call make_pieces()
      call step%get(pieces(:used), status); call check()
      call step%release(status); call check()
      call verify_step(number)
    end do
    call reader%free()
  end if
  call client%free()

contains

  subroutine declare(layout)
    type(sluice_declaration), intent(inout) :: layout
    class(*), allocatable :: fill  ! While it is not allocated, it counts as absent.
    call layout%create(int(own%writers), status, fill_timeout=300.0, queue_limit=2); call check()
    call layout%add_consumers("bench", int(own%readers), status); call check()
    do n = 1, own%array_count
      if (mod(number, arrays(n)%every) /= 0) cycle
      if (allocated(fill)) deallocate (fill)
      associate (wide => arrays(n)%element_bytes == 8)
        if (arrays(n)%has_fill /= 0 .and. wide) allocate (fill, source=0.0_c_double)
        if (arrays(n)%has_fill /= 0 .and. .not. wide) allocate (fill, source=0.0_c_float)
        call layout%set_array(names(n), merge(sluice_float64, sluice_float32, wide), status, &
                              arrays(n)%shape(3:1:-1), fill); call check()
      end associate
    end do
  end subroutine

  ! Timed in every step, since models usually make their pieces in the call.
  subroutine make_pieces()
    used = 0
    do n = 1, own%piece_count
      if (mod(number, arrays(given_pieces(n)%array + 1)%every) /= 0) cycle
      used = used + 1
      if (given_pieces(n)%list < 0) then
        pieces(used) = piece_of(given_pieces(n))
      else
        pieces(used) = piece_of(given_pieces(n), lists(given_pieces(n)%list + 1), &
                                int(given_pieces(n)%axes - given_pieces(n)%axis))
      end if
    end do
  end subroutine

  type(sluice_piece) function piece_of(given, list, dim) result(piece)
    type(mesh_piece), intent(in) :: given
    type(sluice_list), intent(in), optional :: list
    integer, intent(in), optional :: dim
    real(c_float), pointer :: narrow1(:), narrow2(:, :), narrow3(:, :, :)
    real(c_double), pointer :: wide1(:), wide2(:, :), wide3(:, :, :)
    integer(c_int64_t) :: start(3), count(3)
    start = given%start(3:1:-1) + 1
    count = given%count(3:1:-1)
    associate (name => names(given%array + 1))
      select case (10*given%axes + arrays(given%array + 1)%element_bytes)
      case (14)
        call c_f_pointer(given%data, narrow1, count(3:))
        piece = sluice_piece(name, narrow1, start(3:), list, dim)
      case (18)
        call c_f_pointer(given%data, wide1, count(3:))
        piece = sluice_piece(name, wide1, start(3:), list, dim)
      case (24)
        call c_f_pointer(given%data, narrow2, count(2:))
        piece = sluice_piece(name, narrow2, start(2:), list, dim)
      case (28)
        call c_f_pointer(given%data, wide2, count(2:))
        piece = sluice_piece(name, wide2, start(2:), list, dim)
      case (34)
        call c_f_pointer(given%data, narrow3, count)
        piece = sluice_piece(name, narrow3, start, list, dim)
      case (38)
        call c_f_pointer(given%data, wide3, count)
        piece = sluice_piece(name, wide3, start, list, dim)
      end select
    end associate
  end function

  subroutine check()
    if (status%failed()) error stop status%message
  end subroutine

end program

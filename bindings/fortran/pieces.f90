! Turns Fortran arguments into C ones: axes reversed, indices from 0, strides in bytes.
!
! Strides are the distances between the addresses of neighbouring elements. That is standard
! Fortran, whereas the layout of a C descriptor differs from one compiler to the next.
module sluice_pieces
  use sluice_c_api
  use sluice_statuses
  implicit none
  private
  public :: sluice_piece, describe, to_c_pieces, inspect, to_int64, to_milliseconds

  integer, parameter, public :: sluice_int8 = 0, sluice_uint8 = 1, sluice_int16 = 2, &
    sluice_uint16 = 3, sluice_int32 = 4, sluice_uint32 = 5, sluice_int64 = 6, sluice_uint64 = 7, &
    sluice_float32 = 8, sluice_float64 = 9, sluice_complex64 = 10, sluice_complex128 = 11
  real, parameter, public :: sluice_forever = huge(1.0)

  integer, parameter :: no_type = -1
  integer, parameter :: max_name_bytes = 255

  ! A box of a named array, and where its values are in memory. It holds no copy of them.
  type :: sluice_piece
    private
    character(max_name_bytes + 1, c_char) :: name = c_null_char
    character(64) :: mistake = "it was never set"  ! Blank if there is none.
    integer(c_int) :: dtype = no_type, axes = 0
    integer(c_int64_t), dimension(max_axes) :: start = 0, count = 0, strides = 0
    type(c_ptr) :: data = c_null_ptr  ! Null if the box is empty.
  end type

  ! A piece outlives the call that makes it. Taking `values` as a pointer has the compiler refuse
  ! an expression, or a variable without TARGET, whose address would not.
  interface sluice_piece
    module procedure piece_i8, piece_i16, piece_i32, piece_i64
    module procedure piece_r32, piece_r64, piece_c32, piece_c64
  end interface

contains

  type(sluice_piece) function piece_i8(name, values, start) result(piece)
    character(*), intent(in) :: name
    integer(c_int8_t), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  type(sluice_piece) function piece_i16(name, values, start) result(piece)
    character(*), intent(in) :: name
    integer(c_int16_t), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  type(sluice_piece) function piece_i32(name, values, start) result(piece)
    character(*), intent(in) :: name
    integer(c_int32_t), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  type(sluice_piece) function piece_i64(name, values, start) result(piece)
    character(*), intent(in) :: name
    integer(c_int64_t), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  type(sluice_piece) function piece_r32(name, values, start) result(piece)
    character(*), intent(in) :: name
    real(c_float), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  type(sluice_piece) function piece_r64(name, values, start) result(piece)
    character(*), intent(in) :: name
    real(c_double), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  type(sluice_piece) function piece_c32(name, values, start) result(piece)
    character(*), intent(in) :: name
    complex(c_float_complex), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  type(sluice_piece) function piece_c64(name, values, start) result(piece)
    character(*), intent(in) :: name
    complex(c_double_complex), pointer, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    call describe(piece, name, values, start)
  end function

  subroutine describe(piece, name, values, start)
    type(sluice_piece), intent(out) :: piece
    character(*), intent(in) :: name
    class(*), target, intent(in) :: values(..)
    class(*), intent(in), optional :: start(:)
    integer :: axes, axis

    axes = rank(values)
    piece%name = to_c(name(:min(len(name), max_name_bytes)))
    piece%mistake = ""
    if (len_trim(name) > max_name_bytes) piece%mistake = "its name is longer than 255 bytes"
    if (axes > max_axes) piece%mistake = "it has more than 8 dimensions"
    if (present(start)) then
      if (size(start) /= axes) piece%mistake = "start needs one index for each dimension"
    end if
    if (piece%mistake /= "") return

    piece%axes = int(axes, c_int)
    do axis = 1, axes
      piece%count(axes + 1 - axis) = size(values, axis, c_int64_t)
      if (present(start)) piece%start(axes + 1 - axis) = to_int64(start(axis)) - 1
    end do
    if (any(piece%start < 0)) piece%mistake = "start must be integers that count from 1"
    if (any(piece%count < 0)) piece%mistake = "an assumed-size array has no shape; pass a section"
    if (all(piece%count(:axes) > 0)) call measure(piece, values)
  end subroutine

  ! Finds the type, address and strides of values that are not empty.
  subroutine measure(piece, values)
    type(sluice_piece), intent(inout) :: piece
    class(*), target, intent(in) :: values(..)
    integer(c_int64_t) :: offset(max_axes)
    type(c_ptr) :: neighbour
    integer :: axis, c_axis

    offset = 0
    call inspect_element(values, offset, piece%dtype, piece%data)
    if (piece%dtype == no_type) piece%mistake = "its values are not integer, real or complex"
    do axis = 1, piece%axes
      c_axis = piece%axes + 1 - axis
      offset = 0
      offset(axis) = min(1_c_int64_t, piece%count(c_axis) - 1)
      call inspect_element(values, offset, piece%dtype, neighbour)
      piece%strides(c_axis) = transfer(neighbour, 0_c_intptr_t) - transfer(piece%data, 0_c_intptr_t)
    end do
  end subroutine

  subroutine inspect_element(values, offset, dtype, address)
    class(*), target, intent(in) :: values(..)
    integer(c_int64_t), intent(in) :: offset(max_axes)
    integer(c_int), intent(out) :: dtype
    type(c_ptr), intent(out) :: address
    integer(c_int64_t) :: i(max_axes)

    ! The standard makes these bounds 1, but gfortran 12 keeps those of an allocatable argument.
    i = offset
    i(:rank(values)) = i(:rank(values)) + lbound(values, kind=c_int64_t)
    select rank (values)
    rank (0); call inspect(values, dtype, address)
    rank (1); call inspect(values(i(1)), dtype, address)
    rank (2); call inspect(values(i(1), i(2)), dtype, address)
    rank (3); call inspect(values(i(1), i(2), i(3)), dtype, address)
    rank (4); call inspect(values(i(1), i(2), i(3), i(4)), dtype, address)
    rank (5); call inspect(values(i(1), i(2), i(3), i(4), i(5)), dtype, address)
    rank (6); call inspect(values(i(1), i(2), i(3), i(4), i(5), i(6)), dtype, address)
    rank (7); call inspect(values(i(1), i(2), i(3), i(4), i(5), i(6), i(7)), dtype, address)
    rank (8); call inspect(values(i(1), i(2), i(3), i(4), i(5), i(6), i(7), i(8)), dtype, address)
    end select
  end subroutine

  ! The element type of `value`, which is negative if Sluice has none such, and its address.
  subroutine inspect(value, dtype, address)
    class(*), target, intent(in) :: value
    integer(c_int), intent(out) :: dtype
    type(c_ptr), intent(out) :: address
    select type (value)
    type is (integer(c_int8_t)); dtype = sluice_int8; address = c_loc(value)
    type is (integer(c_int16_t)); dtype = sluice_int16; address = c_loc(value)
    type is (integer(c_int32_t)); dtype = sluice_int32; address = c_loc(value)
    type is (integer(c_int64_t)); dtype = sluice_int64; address = c_loc(value)
    type is (real(c_float)); dtype = sluice_float32; address = c_loc(value)
    type is (real(c_double)); dtype = sluice_float64; address = c_loc(value)
    type is (complex(c_float_complex)); dtype = sluice_complex64; address = c_loc(value)
    type is (complex(c_double_complex)); dtype = sluice_complex128; address = c_loc(value)
    class default; dtype = no_type; address = c_null_ptr
    end select
  end subroutine

  ! The first `count` of `converted` point into `pieces`. Empty pieces are left out.
  subroutine to_c_pieces(pieces, converted, count, status)
    type(sluice_piece), target, intent(in) :: pieces(:)
    type(c_piece), allocatable, intent(out) :: converted(:)
    integer(c_size_t), intent(out) :: count
    type(sluice_status), intent(out) :: status
    integer :: n

    allocate (converted(size(pieces)))
    count = 0
    do n = 1, size(pieces)
      associate (piece => pieces(n))
        if (piece%mistake /= "") then
          call refuse(status, "array '"//piece%name(:index(piece%name, c_null_char) - 1)//"': " &
                      //trim(piece%mistake))
          return
        end if
        if (.not. c_associated(piece%data)) cycle
        count = count + 1
        converted(count) = c_piece(c_loc(piece%name(1:1)), piece%dtype, piece%axes, &
                                   c_loc(piece%start), c_loc(piece%count), piece%data, &
                                   c_loc(piece%strides))
      end associate
    end do
  end subroutine

  ! Lets callers use either kind of integer. Anything else gives -1, which every use refuses.
  pure integer(c_int64_t) function to_int64(number)
    class(*), intent(in) :: number
    select type (number)
    type is (integer(c_int32_t)); to_int64 = number
    type is (integer(c_int64_t)); to_int64 = number
    class default; to_int64 = -1
    end select
  end function

  pure integer(c_int64_t) function to_milliseconds(seconds)
    real, intent(in), optional :: seconds
    real, parameter :: longest = 1e15
    to_milliseconds = 60000
    if (.not. present(seconds)) return
    to_milliseconds = huge(to_milliseconds)
    if (seconds < longest) to_milliseconds = nint(1000*max(seconds, -longest), c_int64_t)
  end function

end module

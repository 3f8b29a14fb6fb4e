! Attributes, between Fortran's values and C's.
module sluice_attributes
  use sluice_c_api
  use sluice_pieces
  use sluice_statuses
  implicit none
  private
  public :: c_string, set_numbers, set_texts, from_c_attribute

  ! A number, a text, or a list of either. Components that do not apply are empty.
  type, public :: sluice_attribute
    character(:), allocatable :: name
    logical :: is_text = .false., is_list = .false.
    integer :: dtype = -1  ! Of numbers, as they were declared.
    character(:), allocatable :: text  ! The first of `texts`, with no padding.
    character(:), allocatable :: texts(:)
    integer(c_int64_t), allocatable :: integers(:)
    real(c_double), allocatable :: reals(:)  ! Integers come here too.
    complex(c_double_complex), allocatable :: complexes(:)
  end type

  ! A copy of a text for C, which is null if the text is absent.
  type :: c_string
    character(kind=c_char), allocatable :: letters(:)
  contains
    procedure :: hold
  end type

contains

  type(c_ptr) function hold(self, text) result(address)
    class(c_string), target, intent(inout) :: self
    character(*), intent(in), optional :: text
    address = c_null_ptr
    if (.not. present(text)) return
    allocate (self%letters(len_trim(text) + 1))
    self%letters(:) = transfer(to_c(text), self%letters)
    address = c_loc(self%letters)
  end function

  subroutine set(declaration, name, attribute, status, array)
    type(c_ptr), intent(in) :: declaration
    character(*), intent(in) :: name
    type(c_attribute), value :: attribute
    type(sluice_status), intent(out) :: status
    character(*), intent(in), optional :: array
    type(c_string), target :: c_name, c_owner
    attribute%name = c_name%hold(name)
    call report(status, c_set_attribute(declaration, c_owner%hold(array), attribute))
  end subroutine

  subroutine set_numbers(declaration, name, dtype, extents, values, status, array)
    type(c_ptr), intent(in) :: declaration, values
    character(*), intent(in) :: name
    integer, intent(in) :: dtype, extents(:)
    type(sluice_status), intent(out) :: status
    character(*), intent(in), optional :: array
    integer :: held
    held = merge(sluice_uint8, dtype, dtype == sluice_bool)
    if (size(extents) > 1 .or. any(extents < 0)) then
      call refuse(status, "attribute '"//trim(name)//"' must be a scalar or a list of known size")
      return
    end if
    call set(declaration, name, c_attribute(is_list=size(extents) == 1, dtype=held, &
                                            count=product(extents), values=values), status, array)
  end subroutine

  subroutine set_texts(declaration, name, texts, is_list, status, array)
    type(c_ptr), intent(in) :: declaration
    character(*), intent(in) :: name, texts(:)
    logical, intent(in) :: is_list
    type(sluice_status), intent(out) :: status
    character(*), intent(in), optional :: array
    type(c_string), target :: copies(size(texts))
    type(c_ptr), target :: pointers(size(texts) + 1)
    integer :: n
    do n = 1, size(texts)
      pointers(n) = copies(n)%hold(texts(n))
    end do
    call set(declaration, name, c_attribute(is_text=.true., is_list=is_list, count=size(texts), &
                                            values=c_loc(pointers)), status, array)
  end subroutine

  subroutine from_c_attribute(described, attribute)
    type(c_attribute), intent(in) :: described
    type(sluice_attribute), intent(out) :: attribute
    integer :: count, numbers
    logical :: is_complex

    call from_c(described%name, attribute%name)
    attribute%is_text = described%is_text
    attribute%is_list = described%is_list
    count = int(described%count)
    numbers = merge(0, count, attribute%is_text)
    if (.not. attribute%is_text) attribute%dtype = described%dtype
    is_complex = attribute%dtype >= sluice_complex64
    allocate (attribute%integers(merge(numbers, 0, attribute%dtype < sluice_float32)))
    allocate (attribute%reals(merge(0, numbers, is_complex)))
    allocate (attribute%complexes(merge(numbers, 0, is_complex)))
    call copy_texts(described%values, count - numbers, attribute)
    if (numbers > 0) call copy_numbers(described%values, numbers, attribute)
  end subroutine

  subroutine copy_texts(values, count, attribute)
    type(c_ptr), intent(in) :: values
    integer, intent(in) :: count
    type(sluice_attribute), intent(inout) :: attribute
    type(c_ptr), pointer :: pointers(:)
    type(c_ptr), target :: none(0)
    integer :: n, longest

    longest = 0
    pointers => none
    if (count > 0) call c_f_pointer(values, pointers, [count])
    do n = 1, count
      longest = max(longest, int(c_strlen(pointers(n))))
    end do
    allocate (character(longest) :: attribute%texts(count))
    allocate (character(0) :: attribute%text)
    do n = count, 1, -1
      call from_c(pointers(n), attribute%text)
      attribute%texts(n) (:) = attribute%text
    end do
  end subroutine

  subroutine copy_numbers(values, count, attribute)
    type(c_ptr), intent(in) :: values
    integer, intent(in) :: count
    type(sluice_attribute), intent(inout) :: attribute
    integer(c_int8_t), pointer :: int8s(:)
    integer(c_int16_t), pointer :: int16s(:)
    integer(c_int32_t), pointer :: int32s(:)
    integer(c_int64_t), pointer :: int64s(:)
    real(c_float), pointer :: floats(:)
    real(c_double), pointer :: doubles(:)
    complex(c_float_complex), pointer :: complex64s(:)
    complex(c_double_complex), pointer :: complex128s(:)

    associate (dtype => attribute%dtype, integers => attribute%integers, reals => attribute%reals)
      select case (dtype)
      case (sluice_int8, sluice_uint8)
        call c_f_pointer(values, int8s, [count]); integers(:) = int8s
      case (sluice_int16, sluice_uint16)
        call c_f_pointer(values, int16s, [count]); integers(:) = int16s
      case (sluice_int32, sluice_uint32)
        call c_f_pointer(values, int32s, [count]); integers(:) = int32s
      case (sluice_int64, sluice_uint64)
        call c_f_pointer(values, int64s, [count]); integers(:) = int64s
      case (sluice_float32)
        call c_f_pointer(values, floats, [count]); reals(:) = floats
      case (sluice_float64)
        call c_f_pointer(values, doubles, [count]); reals(:) = doubles
      case (sluice_complex64)
        call c_f_pointer(values, complex64s, [count]); attribute%complexes(:) = complex64s
      case default
        call c_f_pointer(values, complex128s, [count]); attribute%complexes(:) = complex128s
      end select
      if (dtype >= sluice_float32) return
      ! Unsigned types have odd numbers, and each pair is twice as wide as the one before.
      if (mod(dtype, 2) == 1) integers(:) = iand(integers, maskr(8*2**(dtype/2), c_int64_t))
      reals(:) = real(integers, c_double)
      if (dtype == sluice_uint64) where (integers < 0) reals = reals + 2.0_c_double**64
    end associate
  end subroutine

end module

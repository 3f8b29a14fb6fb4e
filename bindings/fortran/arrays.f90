! What a step holds: declared by its writers, described to its readers.
module sluice_arrays
  use sluice_c_api
  use sluice_pieces
  use sluice_statuses
  implicit none
  private
  public :: handle_of, from_c_array

  ! One declaration may serve many steps.
  type, public :: sluice_declaration
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: create, add_consumers, free
    procedure, private :: set_array_int32, set_array_int64
    generic :: set_array => set_array_int32, set_array_int64
  end type

  type, public :: sluice_array
    character(:), allocatable :: name, units
    integer :: dtype = -1
    integer(c_int64_t), allocatable :: shape(:)
    character(255), allocatable :: dims(:)  ! Blank where an axis has no name.
  end type

contains

  subroutine create(self, participants, status, fill_timeout, expected_bytes, queue_limit)
    class(sluice_declaration), intent(inout) :: self
    integer, intent(in) :: participants
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: fill_timeout
    class(*), intent(in), optional :: expected_bytes
    integer, intent(in), optional :: queue_limit
    integer(c_int) :: code

    call self%free()
    if (present(expected_bytes)) then
      if (to_int64(expected_bytes) < 0) &
        call refuse(status, "expected_bytes must be an integer that is not negative")
    end if
    if (present(queue_limit)) then
      if (queue_limit < 0) call refuse(status, "queue_limit is negative; 0 is no limit")
    end if
    if (status%failed()) return
    code = c_declaration_new(int(participants, c_int32_t), self%handle)
    if (code == sluice_ok .and. present(fill_timeout)) &
      code = c_set_fill_timeout(self%handle, to_milliseconds(fill_timeout))
    if (code == sluice_ok .and. present(expected_bytes)) &
      code = c_set_expected(self%handle, to_int64(expected_bytes))
    if (code == sluice_ok .and. present(queue_limit)) &
      code = c_set_queue_limit(self%handle, int(queue_limit, c_int32_t))
    call report(status, code)
  end subroutine

  ! With no shape, the array is a scalar.
  subroutine set_array_int32(self, name, dtype, status, shape, fill, dims, units)
    class(sluice_declaration), intent(inout) :: self
    character(*), intent(in) :: name
    integer, intent(in) :: dtype
    type(sluice_status), intent(out) :: status
    integer(c_int32_t), intent(in), optional :: shape(:)
    class(*), target, intent(in), optional :: fill
    character(*), intent(in), optional :: dims(:), units
    integer(c_int64_t), allocatable :: extents(:)
    allocate (extents(0))
    if (present(shape)) extents = shape
    call set_array_int64(self, name, dtype, status, extents, fill, dims, units)
  end subroutine

  ! Adds an array, or replaces the one with that name.
  subroutine set_array_int64(self, name, dtype, status, shape, fill, dims, units)
    class(sluice_declaration), intent(inout) :: self
    character(*), intent(in) :: name
    integer, intent(in) :: dtype
    type(sluice_status), intent(out) :: status
    integer(c_int64_t), intent(in) :: shape(:)
    class(*), target, intent(in), optional :: fill
    character(*), intent(in), optional :: dims(:), units
    type :: c_text
      character(:, c_char), allocatable :: text
    end type
    type(c_text), target :: c_name, c_units, c_dims(max_axes)
    type(c_ptr), target :: dim_pointers(max_axes)
    integer(c_int64_t), target :: extents(max_axes)
    type(c_array) :: array
    integer(c_int) :: fill_type
    integer :: axes, axis

    axes = size(shape)
    if (axes <= max_axes) extents(:axes) = shape(axes:1:-1)
    c_name%text = to_c(name)
    array = c_array(c_loc(c_name%text), int(dtype, c_int), int(axes, c_int), c_loc(extents))
    if (any(shape < 0)) call mistake("its shape is negative")

    if (present(fill)) then
      call inspect(fill, fill_type, array%fill)
      if (fill_type /= dtype) call mistake("its fill value is of another type or kind")
    end if
    if (present(units)) then
      c_units%text = to_c(units)
      array%units = c_loc(c_units%text)
    end if
    if (present(dims)) then
      if (size(dims) /= axes) call mistake("dims needs one name for each dimension")
      do axis = 1, min(size(dims), max_axes)
        c_dims(axis)%text = to_c(dims(size(dims) + 1 - axis))
        dim_pointers(axis) = c_loc(c_dims(axis)%text)
      end do
      array%dims = c_loc(dim_pointers)
    end if
    if (.not. status%failed()) call report(status, c_set_array(self%handle, array))
  contains
    subroutine mistake(what)
      character(*), intent(in) :: what
      call refuse(status, "array '"//trim(name)//"': "//what)
    end subroutine
  end subroutine

  subroutine add_consumers(self, group, ranks, status)
    class(sluice_declaration), intent(inout) :: self
    character(*), intent(in) :: group
    integer, intent(in) :: ranks
    type(sluice_status), intent(out) :: status
    call report(status, c_add_consumers(self%handle, to_c(group), int(ranks, c_int32_t)))
  end subroutine

  subroutine free(self)
    class(sluice_declaration), intent(inout) :: self
    call c_declaration_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  ! Null for an absent declaration. One that was never created is refused, since its put would
  ! otherwise wait for somebody else to declare the step.
  subroutine handle_of(declaration, handle, status)
    type(sluice_declaration), intent(in), optional :: declaration
    type(c_ptr), intent(out) :: handle
    type(sluice_status), intent(inout) :: status
    handle = c_null_ptr
    if (.not. present(declaration)) return
    handle = declaration%handle
    if (.not. c_associated(handle)) call refuse(status, "the declaration has not been created")
  end subroutine

  subroutine from_c_array(described, array)
    type(c_array), intent(in) :: described
    type(sluice_array), intent(out) :: array
    integer(c_int64_t), pointer :: extents(:)
    type(c_ptr), pointer :: dims(:)
    character(:), allocatable :: dim
    integer :: axes, axis

    axes = described%axes
    call from_c(described%name, array%name)
    call from_c(described%units, array%units)
    array%dtype = described%dtype
    allocate (array%shape(axes), array%dims(axes))
    if (axes == 0) return
    call c_f_pointer(described%shape, extents, [axes])
    array%shape = extents(axes:1:-1)
    array%dims = ""
    if (.not. c_associated(described%dims)) return
    call c_f_pointer(described%dims, dims, [axes])
    do axis = 1, axes
      call from_c(dims(axes + 1 - axis), dim)
      array%dims(axis) = dim
    end do
  end subroutine

end module

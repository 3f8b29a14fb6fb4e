! The indices that a rank owns or wants along a dimension, in the order of its memory.
module sluice_lists
  use sluice_arguments
  use sluice_c_api
  use sluice_statuses
  implicit none
  private
  public :: list_handle

  ! One list may serve many arrays and steps. Free it only when its pieces are no longer used.
  type, public :: sluice_list
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure, private :: create_int32, create_int64
    generic :: create => create_int32, create_int64
    procedure :: free
  end type

contains

  subroutine create_int32(self, indices, status, dims)
    class(sluice_list), intent(inout) :: self
    integer(c_int32_t), target, intent(in) :: indices(..)
    type(sluice_status), intent(out) :: status
    integer, intent(in), optional :: dims
    integer(c_int64_t), allocatable :: wide(:)
    character(mistake_length) :: mistake
    mistake = ""
    call widen(indices, wide, mistake)
    call create_from(self, wide, mistake, status, dims)
  end subroutine

  subroutine create_int64(self, indices, status, dims)
    class(sluice_list), intent(inout) :: self
    integer(c_int64_t), target, intent(in) :: indices(..)
    type(sluice_status), intent(out) :: status
    integer, intent(in), optional :: dims
    integer(c_int64_t), allocatable :: wide(:)
    character(mistake_length) :: mistake
    mistake = ""
    call widen(indices, wide, mistake)
    call create_from(self, wide, mistake, status, dims)
  end subroutine

  ! Indices count from 1, and an entry of 0 is skipped. With `dims` above 1, they number the points
  ! of that many neighbouring dimensions, as i + (j - 1)*ni does.
  subroutine create_from(self, indices, mistake, status, dims)
    class(sluice_list), intent(inout) :: self
    integer(c_int64_t), intent(inout) :: indices(:)
    character(*), intent(in) :: mistake
    type(sluice_status), intent(out) :: status
    integer, intent(in), optional :: dims
    integer(c_int) :: axes

    call self%free()
    if (mistake /= "") then
      call refuse(status, "an index list: "//trim(mistake))
    else if (any(indices < 0)) then
      call refuse(status, "an index list has a negative entry; indices count from 1, and 0 skips")
    else
      axes = 1
      if (present(dims)) axes = int(dims, c_int)
      indices(:) = indices - 1
      call report(status, c_list_new(indices, size(indices, kind=c_size_t), axes, self%handle))
    end if
  end subroutine

  subroutine free(self)
    class(sluice_list), intent(inout) :: self
    call c_list_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  type(c_ptr) function list_handle(list)
    type(sluice_list), intent(in) :: list
    list_handle = list%handle
  end function

end module

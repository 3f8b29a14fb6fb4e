! How a call reports its outcome.
module sluice_statuses
  use sluice_c_api
  implicit none
  private
  public :: report, refuse

  integer, parameter, public :: &
    sluice_ok = 0, sluice_backpressure = 1, sluice_unavailable = 2, sluice_not_yet = 3, &
    sluice_incomplete = 10, sluice_end_of_stream = 11, sluice_producer_lost = 12, &
    sluice_already_freed = 13, sluice_aborted = 14, sluice_rewound = 15, sluice_data_lost = 16, &
    sluice_fenced = 17, sluice_invalid_argument = 20, sluice_overlap = 21, sluice_conflict = 22, &
    sluice_too_large = 23, sluice_no_such_array = 24, sluice_hole = 25, sluice_denied = 26, &
    sluice_cancelled = 30, sluice_system = 31

  type, public :: sluice_status
    integer :: code = sluice_ok
    character(:), allocatable :: message  ! Empty after a success.
    integer(c_int64_t) :: step = -1       ! The step that the failure names, if any.
  contains
    procedure :: failed, retryable
  end type

contains

  pure logical function failed(self)
    class(sluice_status), intent(in) :: self
    failed = self%code /= sluice_ok
  end function

  pure logical function retryable(self)
    class(sluice_status), intent(in) :: self
    retryable = c_is_retryable(int(self%code, c_int))
  end function

  ! Takes the outcome of the C call that has just returned `code`.
  subroutine report(status, code)
    type(sluice_status), intent(out) :: status
    integer(c_int), intent(in) :: code
    status%code = code
    if (code == sluice_ok) then
      allocate (character(0) :: status%message)
      return
    end if
    call from_c(c_error_message(), status%message)
    status%step = c_error_step()
  end subroutine

  ! For a mistake that only Fortran can see.
  subroutine refuse(status, message, code)
    type(sluice_status), intent(out) :: status
    character(*), intent(in) :: message
    integer, intent(in), optional :: code
    status%code = sluice_invalid_argument
    if (present(code)) status%code = code
    allocate (status%message, source=message)
  end subroutine

end module

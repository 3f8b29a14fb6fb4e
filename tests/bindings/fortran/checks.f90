! What the Fortran tests share. A failed check stops the program with its message.
module checks
  use, intrinsic :: iso_fortran_env, only: int8, int16, int32, int64, real32, real64
  use sluice
  implicit none
  public

  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_reader) :: reader
  type(sluice_step) :: step
  type(sluice_declaration) :: layout
  type(sluice_status) :: status

contains

  subroutine ok()
    if (status%failed()) error stop status%message
    call expect(status%message == "", "a success has no message")
  end subroutine

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop "not so: "//what
  end subroutine

  subroutine refused(code, words)
    integer, intent(in) :: code
    character(*), intent(in) :: words
    call expect(status%code == code .and. index(status%message, words) > 0, &
                "refused with '"//words//"'; the message is '"//status%message//"'")
  end subroutine

  ! Starts a stream with one reader and, unless told otherwise, one writer.
  subroutine begin(stream, participants, expected_bytes)
    character(*), intent(in) :: stream
    integer, intent(in), optional :: participants
    integer(int64), intent(in), optional :: expected_bytes
    integer :: writers
    writers = 1
    if (present(participants)) writers = participants
    call client%connect(status); call ok()
    call client%open_writer(stream, 0, writer, status); call ok()
    call client%open_reader(stream, "analysis", 0, reader, status); call ok()
    if (present(expected_bytes)) then
      call layout%create(writers, status, expected_bytes=expected_bytes); call ok()
    else
      call layout%create(writers, status); call ok()
    end if
    call layout%add_consumers("analysis", 1, status); call ok()
  end subroutine

  subroutine open_next()
    call reader%next(step, status); call ok()
  end subroutine

  ! The most memory that this process has had resident.
  integer function peak_mib()
    character(80) :: line
    integer :: file
    open (newunit=file, file="/proc/self/status", action="read")
    line = ""
    do while (line(:6) /= "VmHWM:")
      read (file, '(a)') line
    end do
    close (file)
    read (line(8:), *) peak_mib
    peak_mib = peak_mib/1024
  end function

end module

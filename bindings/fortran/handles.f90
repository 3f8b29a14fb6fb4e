! The client, and the writers, readers, steps and requests that come from it.
module sluice_handles
  use sluice_arrays
  use sluice_c_api
  use sluice_pieces
  use sluice_statuses
  implicit none
  private

  type, public :: sluice_client
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: connect, open_writer, open_reader, rewind, retire
    procedure :: abort => abort_step, free => free_client
  end type

  type, public :: sluice_writer
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure, private :: put_values, put_pieces
    generic :: put => put_values, put_pieces
    procedure :: start_put, seal, close, detach, free => free_writer
  end type

  type, public :: sluice_reader
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: next, open, release => release_number, free => free_reader
  end type

  type, public :: sluice_step
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure, private :: get_values, get_pieces, inquire_name, inquire_index
    generic :: get => get_values, get_pieces
    generic :: inquire => inquire_name, inquire_index
    procedure :: number, array_count, holes, start_get, release, free => free_step
  end type

  ! A put or get in the background. Its pieces' memory is the client's until wait or cancel.
  type, public :: sluice_request
    private
    type(c_ptr) :: handle = c_null_ptr
  contains
    procedure :: done, wait, cancel
  end type

contains

  ! ---- Client

  subroutine connect(self, status, cluster_file, timeout)
    class(sluice_client), intent(inout) :: self
    type(sluice_status), intent(out) :: status
    character(*), intent(in), optional :: cluster_file
    real, intent(in), optional :: timeout
    character(:), allocatable :: file
    call self%free()
    file = ""
    if (present(cluster_file)) file = cluster_file
    call report(status, c_connect(to_c(file), to_milliseconds(timeout), self%handle))
  end subroutine

  subroutine open_writer(self, stream, participant, writer, status, timeout)
    class(sluice_client), intent(in) :: self
    character(*), intent(in) :: stream
    integer, intent(in) :: participant
    type(sluice_writer), intent(inout) :: writer
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call writer%free()
    call report(status, c_open_writer(self%handle, to_c(stream), int(participant, c_int32_t), &
                                      to_milliseconds(timeout), writer%handle))
  end subroutine

  subroutine open_reader(self, stream, group, rank, reader, status)
    class(sluice_client), intent(in) :: self
    character(*), intent(in) :: stream, group
    integer, intent(in) :: rank
    type(sluice_reader), intent(inout) :: reader
    type(sluice_status), intent(out) :: status
    call reader%free()
    call report(status, c_open_reader(self%handle, to_c(stream), to_c(group), &
                                      int(rank, c_int32_t), reader%handle))
  end subroutine

  subroutine rewind(self, stream, first, status, timeout)
    class(sluice_client), intent(in) :: self
    character(*), intent(in) :: stream
    class(*), intent(in) :: first
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call report(status, c_rewind(self%handle, to_c(stream), to_int64(first), &
                                 to_milliseconds(timeout)))
  end subroutine

  subroutine abort_step(self, stream, step, status, timeout)
    class(sluice_client), intent(in) :: self
    character(*), intent(in) :: stream
    class(*), intent(in) :: step
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call report(status, c_abort(self%handle, to_c(stream), to_int64(step), &
                                to_milliseconds(timeout)))
  end subroutine

  ! With no rank, retires the whole group.
  subroutine retire(self, stream, group, status, rank, timeout)
    class(sluice_client), intent(in) :: self
    character(*), intent(in) :: stream, group
    type(sluice_status), intent(out) :: status
    integer, intent(in), optional :: rank
    real, intent(in), optional :: timeout
    integer(c_int64_t) :: who
    who = -1
    if (present(rank)) who = rank
    call report(status, c_retire(self%handle, to_c(stream), to_c(group), who, &
                                 to_milliseconds(timeout)))
  end subroutine

  subroutine free_client(self)
    class(sluice_client), intent(inout) :: self
    call c_client_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  ! ---- Writer

  subroutine put_values(self, step, name, values, status, start, declaration, seal, timeout)
    class(sluice_writer), intent(in) :: self
    class(*), intent(in) :: step
    character(*), intent(in) :: name
    class(*), target, intent(in) :: values(..)
    type(sluice_status), intent(out) :: status
    class(*), intent(in), optional :: start(:)
    type(sluice_declaration), intent(in), optional :: declaration
    logical, intent(in), optional :: seal
    real, intent(in), optional :: timeout
    type(sluice_piece), target :: pieces(1)
    call describe(pieces(1), name, values, start)
    call put_pieces(self, step, pieces, status, declaration, seal, timeout)
  end subroutine

  subroutine put_pieces(self, step, pieces, status, declaration, seal, timeout)
    class(sluice_writer), intent(in) :: self
    class(*), intent(in) :: step
    type(sluice_piece), target, intent(in) :: pieces(:)
    type(sluice_status), intent(out) :: status
    type(sluice_declaration), intent(in), optional :: declaration
    logical, intent(in), optional :: seal
    real, intent(in), optional :: timeout
    type(c_piece), allocatable :: sources(:)
    integer(c_size_t) :: count
    type(c_ptr) :: declared
    call to_c_pieces(pieces, sources, count, status)
    call handle_of(declaration, declared, status)
    if (status%failed()) return
    call report(status, c_put(self%handle, to_int64(step), declared, sources, count, &
                              put_flags(seal), to_milliseconds(timeout)))
  end subroutine

  subroutine start_put(self, step, pieces, request, status, declaration, seal, timeout)
    class(sluice_writer), intent(in) :: self
    class(*), intent(in) :: step
    type(sluice_piece), target, intent(in) :: pieces(:)
    type(sluice_request), intent(inout) :: request
    type(sluice_status), intent(out) :: status
    type(sluice_declaration), intent(in), optional :: declaration
    logical, intent(in), optional :: seal
    real, intent(in), optional :: timeout
    type(c_piece), allocatable :: sources(:)
    integer(c_size_t) :: count
    type(c_ptr) :: declared
    call to_c_pieces(pieces, sources, count, status)
    call handle_of(declaration, declared, status)
    call require_idle(request, status)
    if (status%failed()) return
    call report(status, c_start_put(self%handle, to_int64(step), declared, sources, count, &
                                    put_flags(seal), to_milliseconds(timeout), request%handle))
  end subroutine

  pure integer(c_int) function put_flags(seal)
    logical, intent(in), optional :: seal
    put_flags = 0
    if (present(seal)) put_flags = merge(0_c_int, 1_c_int, seal)
  end function

  ! Ends this participant's part in a step without putting anything more.
  subroutine seal(self, step, status, declaration, timeout)
    class(sluice_writer), intent(in) :: self
    class(*), intent(in) :: step
    type(sluice_status), intent(out) :: status
    type(sluice_declaration), intent(in), optional :: declaration
    real, intent(in), optional :: timeout
    type(sluice_piece), target :: nothing(0)
    call put_pieces(self, step, nothing, status, declaration, .true., timeout)
  end subroutine

  subroutine close(self, status, timeout)
    class(sluice_writer), intent(inout) :: self
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call report(status, c_writer_close(self%handle, to_milliseconds(timeout)))
    if (.not. status%failed()) call self%free()
  end subroutine

  subroutine detach(self, status, timeout)
    class(sluice_writer), intent(inout) :: self
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call report(status, c_writer_detach(self%handle, to_milliseconds(timeout)))
    if (.not. status%failed()) call self%free()
  end subroutine

  subroutine free_writer(self)
    class(sluice_writer), intent(inout) :: self
    call c_writer_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  ! ---- Reader

  subroutine next(self, step, status, timeout)
    class(sluice_reader), intent(in) :: self
    type(sluice_step), intent(inout) :: step
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call step%free()
    call report(status, c_next(self%handle, to_milliseconds(timeout), step%handle))
  end subroutine

  subroutine open(self, number, step, status, timeout)
    class(sluice_reader), intent(in) :: self
    class(*), intent(in) :: number
    type(sluice_step), intent(inout) :: step
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call step%free()
    call report(status, c_open(self%handle, to_int64(number), to_milliseconds(timeout), &
                               step%handle))
  end subroutine

  subroutine release_number(self, number, status, timeout)
    class(sluice_reader), intent(in) :: self
    class(*), intent(in) :: number
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call report(status, c_reader_release(self%handle, to_int64(number), to_milliseconds(timeout)))
  end subroutine

  subroutine free_reader(self)
    class(sluice_reader), intent(inout) :: self
    call c_reader_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  ! ---- Step

  integer(c_int64_t) function number(self)
    class(sluice_step), intent(in) :: self
    number = c_step_number(self%handle)
  end function

  integer function array_count(self)
    class(sluice_step), intent(in) :: self
    array_count = int(c_array_count(self%handle))
  end function

  subroutine inquire_name(self, name, array, status)
    class(sluice_step), intent(in) :: self
    character(*), intent(in) :: name
    type(sluice_array), intent(out) :: array
    type(sluice_status), intent(out) :: status
    type(c_array) :: described
    call report(status, c_find_array(self%handle, to_c(name), described))
    if (.not. status%failed()) call from_c_array(described, array)
  end subroutine

  subroutine inquire_index(self, index, array, status)
    class(sluice_step), intent(in) :: self
    integer, intent(in) :: index
    type(sluice_array), intent(out) :: array
    type(sluice_status), intent(out) :: status
    type(c_array) :: described
    call report(status, c_step_array(self%handle, int(index - 1, c_size_t), described))
    if (.not. status%failed()) call from_c_array(described, array)
  end subroutine

  ! Hole n is the box that begins at start(:, n) and has the shape count(:, n).
  subroutine holes(self, name, start, count, status, timeout)
    class(sluice_step), intent(in) :: self
    character(*), intent(in) :: name
    integer(c_int64_t), allocatable, intent(out) :: start(:, :), count(:, :)
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    integer(c_int64_t), pointer :: boxes(:, :, :)
    type(c_array) :: array
    type(c_ptr) :: memory
    integer(c_size_t) :: found

    call report(status, c_find_array(self%handle, to_c(name), array))
    if (status%failed()) return
    call report(status, c_holes(self%handle, to_c(name), to_milliseconds(timeout), memory, found))
    allocate (start(array%axes, found), count(array%axes, found))
    if (.not. c_associated(memory)) return
    call c_f_pointer(memory, boxes, [int(array%axes), 2, int(found)])
    start = boxes(array%axes:1:-1, 1, :) + 1
    count = boxes(array%axes:1:-1, 2, :)
    call c_free(memory)
  end subroutine

  subroutine get_values(self, name, values, status, start, timeout)
    class(sluice_step), intent(in) :: self
    character(*), intent(in) :: name
    class(*), target, intent(inout) :: values(..)
    type(sluice_status), intent(out) :: status
    class(*), intent(in), optional :: start(:)
    real, intent(in), optional :: timeout
    type(sluice_piece), target :: pieces(1)
    call describe(pieces(1), name, values, start)
    call get_pieces(self, pieces, status, timeout)
  end subroutine

  subroutine get_pieces(self, pieces, status, timeout)
    class(sluice_step), intent(in) :: self
    type(sluice_piece), target, intent(in) :: pieces(:)
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    type(c_piece), allocatable :: targets(:)
    integer(c_size_t) :: count
    call to_c_pieces(pieces, targets, count, status)
    if (status%failed()) return
    call report(status, c_get(self%handle, targets, count, to_milliseconds(timeout)))
  end subroutine

  subroutine start_get(self, pieces, request, status, timeout)
    class(sluice_step), intent(in) :: self
    type(sluice_piece), target, intent(in) :: pieces(:)
    type(sluice_request), intent(inout) :: request
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    type(c_piece), allocatable :: targets(:)
    integer(c_size_t) :: count
    call to_c_pieces(pieces, targets, count, status)
    call require_idle(request, status)
    if (status%failed()) return
    call report(status, c_start_get(self%handle, targets, count, to_milliseconds(timeout), &
                                    request%handle))
  end subroutine

  subroutine release(self, status, timeout)
    class(sluice_step), intent(inout) :: self
    type(sluice_status), intent(out) :: status
    real, intent(in), optional :: timeout
    call report(status, c_release(self%handle, to_milliseconds(timeout)))
    if (.not. status%failed()) call self%free()
  end subroutine

  subroutine free_step(self)
    class(sluice_step), intent(inout) :: self
    call c_step_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  ! ---- Request

  logical function done(self)
    class(sluice_request), intent(in) :: self
    done = c_call_done(self%handle)
  end function

  ! Succeeds at once if nothing was started, so that a loop needs no special first pass.
  subroutine wait(self, status)
    class(sluice_request), intent(inout) :: self
    type(sluice_status), intent(out) :: status
    integer(c_int) :: code
    code = sluice_ok
    if (c_associated(self%handle)) code = c_call_wait(self%handle, c_null_ptr)
    call report(status, code)
    call self%cancel()
  end subroutine

  subroutine cancel(self)
    class(sluice_request), intent(inout) :: self
    call c_call_free(self%handle)
    self%handle = c_null_ptr
  end subroutine

  subroutine require_idle(request, status)
    type(sluice_request), intent(in) :: request
    type(sluice_status), intent(inout) :: status
    if (c_associated(request%handle)) &
      call refuse(status, "the request is in use; wait for it or cancel it first")
  end subroutine

end module

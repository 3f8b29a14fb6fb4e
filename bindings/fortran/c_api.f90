! The C functions and structures of sluice/sluice.h that the Fortran client uses.
!
! Models compile these modules with their own flags. So no assignment allocates (-fno-realloc-lhs),
! and structures spell out C's padding (-fpack-derived).
module sluice_c_api
  use, intrinsic :: iso_c_binding
  implicit none
  public

  integer, parameter :: max_axes = 8, run_name_bytes = 21

  type, bind(c) :: c_array
    type(c_ptr) :: name = c_null_ptr
    integer(c_int) :: dtype = 0, axes = 0
    type(c_ptr) :: shape = c_null_ptr, fill = c_null_ptr, dims = c_null_ptr, units = c_null_ptr
  end type

  type, bind(c) :: c_attribute
    type(c_ptr) :: name = c_null_ptr
    logical(c_bool) :: is_text = .false., is_list = .false.
    integer(c_int16_t) :: padding = 0
    integer(c_int) :: dtype = 0
    integer(c_size_t) :: count = 0
    type(c_ptr) :: values = c_null_ptr
  end type

  ! Both sluice_source and sluice_target.
  type, bind(c) :: c_piece
    type(c_ptr) :: array
    integer(c_int) :: dtype, axes
    type(c_ptr) :: start, count, data, strides
  end type

  type, bind(c) :: c_along
    type(c_ptr) :: list = c_null_ptr
    integer(c_int) :: axis = 0, padding = 0
  end type

  type, bind(c) :: c_region
    type(c_ptr) :: array = c_null_ptr, start = c_null_ptr, count = c_null_ptr
  end type

  ! Of the values that are not missing. If there are none, the three reals are NaN.
  type, bind(c) :: sluice_statistics
    integer(c_int64_t) :: count = 0
    real(c_double) :: minimum = 0, maximum = 0, mean = 0
    integer(c_int64_t) :: integer_minimum = 0, integer_maximum = 0  ! Of an array of integers.
  end type

  ! Processes that open writers or readers together. Module sluice_mpi makes this of a communicator.
  type, bind(c) :: sluice_ranks
    integer(c_int32_t) :: rank = 0, size = 0
    integer(c_int64_t) :: handle = 0
    type(c_funptr) :: maximize = c_null_funptr
  end type

  type, bind(c) :: c_subscription
    integer(c_int32_t) :: ranks = 0, max_lag = 0
    integer(c_int64_t) :: every = 0
    type(c_ptr) :: arrays = c_null_ptr
    integer(c_size_t) :: array_count = 0
    type(c_ptr) :: first_step = c_null_ptr
    logical(c_bool) :: from_oldest = .false.
    integer(c_int8_t) :: padding(7) = 0_c_int8_t
  end type

  abstract interface
    subroutine c_destructor(handle) bind(c)
      import
      type(c_ptr), value :: handle
    end subroutine
    integer(c_int) function c_with_int64(handle, number) bind(c)
      import
      type(c_ptr), value :: handle
      integer(c_int64_t), value :: number
    end function
    integer(c_int) function c_stream_step_action(client, stream, step, timeout) bind(c)
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*)
      integer(c_int64_t), value :: step, timeout
    end function
    integer(c_int) function c_step_finder(observer, timeout, step) bind(c)
      import
      type(c_ptr), value :: observer
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: step
    end function
  end interface

  ! Call each of these in one place only: gfortran 12 forgets VALUE at the second.
  procedure(c_destructor), bind(c, name="sluice_client_free") :: c_client_free
  procedure(c_destructor), bind(c, name="sluice_declaration_free") :: c_declaration_free
  procedure(c_destructor), bind(c, name="sluice_list_free") :: c_list_free
  procedure(c_destructor), bind(c, name="sluice_writer_free") :: c_writer_free
  procedure(c_destructor), bind(c, name="sluice_reader_free") :: c_reader_free
  procedure(c_destructor), bind(c, name="sluice_observer_free") :: c_observer_free
  procedure(c_destructor), bind(c, name="sluice_step_free") :: c_step_free
  procedure(c_destructor), bind(c, name="sluice_call_free") :: c_call_free
  procedure(c_with_int64), bind(c, name="sluice_declaration_set_fill_timeout") :: c_set_fill_timeout
  procedure(c_with_int64), bind(c, name="sluice_declaration_set_expected_bytes") :: c_set_expected
  procedure(c_with_int64), bind(c, name="sluice_call_retry") :: c_call_retry
  procedure(c_with_int64), bind(c, name="sluice_writer_close") :: c_writer_close
  procedure(c_with_int64), bind(c, name="sluice_writer_detach") :: c_writer_detach
  procedure(c_with_int64), bind(c, name="sluice_release") :: c_release
  procedure(c_stream_step_action), bind(c, name="sluice_abort") :: c_abort
  procedure(c_stream_step_action), bind(c, name="sluice_rewind") :: c_rewind
  procedure(c_step_finder), bind(c, name="sluice_observe_latest") :: c_observe_latest
  procedure(c_step_finder), bind(c, name="sluice_observe_next") :: c_observe_next

  interface
    subroutine c_free(memory) bind(c, name="sluice_free")
      import
      type(c_ptr), value :: memory
    end subroutine
    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
    type(c_ptr) function c_error_message() bind(c, name="sluice_error_message")
      import
    end function
    integer(c_int64_t) function c_error_step() bind(c, name="sluice_error_step")
      import
    end function
    pure logical(c_bool) function c_is_retryable(code) bind(c, name="sluice_is_retryable")
      import
      integer(c_int), value :: code
    end function

    integer(c_int) function c_list_new(indices, count, axes, list) bind(c, name="sluice_list_new")
      import
      integer(c_int64_t), intent(in) :: indices(*)
      integer(c_size_t), value :: count
      integer(c_int), value :: axes
      type(c_ptr), intent(out) :: list
    end function

    integer(c_int) function c_declaration_new(participants, declaration) &
        bind(c, name="sluice_declaration_new")
      import
      integer(c_int32_t), value :: participants
      type(c_ptr), intent(out) :: declaration
    end function
    integer(c_int) function c_set_array(declaration, array) &
        bind(c, name="sluice_declaration_set_array")
      import
      type(c_ptr), value :: declaration
      type(c_array), intent(in) :: array
    end function
    integer(c_int) function c_add_consumers(declaration, group, ranks) &
        bind(c, name="sluice_declaration_add_consumers")
      import
      type(c_ptr), value :: declaration
      character(c_char), intent(in) :: group(*)
      integer(c_int32_t), value :: ranks
    end function
    integer(c_int) function c_set_queue_limit(declaration, steps) &
        bind(c, name="sluice_declaration_set_queue_limit")
      import
      type(c_ptr), value :: declaration
      integer(c_int32_t), value :: steps
    end function
    integer(c_int) function c_set_open_steps(declaration, steps) &
        bind(c, name="sluice_declaration_set_open_steps")
      import
      type(c_ptr), value :: declaration
      integer(c_int32_t), value :: steps
    end function
    integer(c_int) function c_set_puts_per_rank(declaration, puts) &
        bind(c, name="sluice_declaration_set_puts_per_rank")
      import
      type(c_ptr), value :: declaration
      integer(c_int32_t), value :: puts
    end function

    integer(c_int) function c_connect(cluster_file, timeout, client) bind(c, name="sluice_connect")
      import
      character(c_char), intent(in) :: cluster_file(*)
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: client
    end function
    integer(c_int) function c_open_writer(client, stream, participant, run, first_step, timeout, &
                                          writer) bind(c, name="sluice_open_writer_of_run")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), run(*)
      integer(c_int32_t), value :: participant
      integer(c_int64_t), intent(in), optional :: first_step
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: writer
    end function
    integer(c_int) function c_open_writer_together(client, stream, ranks, run, first_step, &
        timeout, writer) bind(c, name="sluice_open_writer_together")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), run(*)
      type(sluice_ranks), value :: ranks
      integer(c_int64_t), intent(in), optional :: first_step
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: writer
    end function
    integer(c_int) function c_draw_run_name(name) bind(c, name="sluice_draw_run_name")
      import
      character(c_char), intent(out) :: name(*)
    end function
    integer(c_int) function c_open_reader_together(client, stream, group, ranks, reader) &
        bind(c, name="sluice_open_reader_together")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), group(*)
      type(sluice_ranks), value :: ranks
      type(c_ptr), intent(out) :: reader
    end function
    integer(c_int) function c_open_reader(client, stream, group, rank, ranks, reader) &
        bind(c, name="sluice_open_reader_of_ranks")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), group(*)
      integer(c_int32_t), value :: rank, ranks
      type(c_ptr), intent(out) :: reader
    end function
    integer(c_int) function c_open_worker(client, stream, group, stand_by, time_limit, &
                                          max_deliveries, timeout, worker) &
        bind(c, name="sluice_open_limited_worker")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), group(*)
      logical(c_bool), value :: stand_by
      integer(c_int64_t), value :: time_limit, timeout
      integer(c_int32_t), value :: max_deliveries
      type(c_ptr), intent(out) :: worker
    end function
    integer(c_int) function c_next_of_any(client, readers, count, timeout, which, step) &
        bind(c, name="sluice_next_of_any")
      import
      type(c_ptr), value :: client
      type(c_ptr), intent(in) :: readers(*)
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: timeout
      integer(c_size_t), intent(out) :: which
      type(c_ptr), intent(out) :: step
    end function
    integer(c_int) function c_retire(client, stream, group, rank, timeout) &
        bind(c, name="sluice_retire")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), group(*)
      integer(c_int64_t), value :: rank, timeout
    end function

    integer(c_int) function c_subscribe(client, stream, group, terms, timeout, first) &
        bind(c, name="sluice_subscribe")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), group(*)
      type(c_subscription), intent(in) :: terms
      integer(c_int64_t), value :: timeout
      integer(c_int64_t), intent(out), optional :: first
    end function
    integer(c_int) function c_unsubscribe(client, stream, group, timeout) &
        bind(c, name="sluice_unsubscribe")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*), group(*)
      integer(c_int64_t), value :: timeout
    end function
    integer(c_int) function c_step_skipped(step, ranges, count) bind(c, name="sluice_step_skipped")
      import
      type(c_ptr), value :: step
      type(c_ptr), intent(out) :: ranges
      integer(c_size_t), intent(out) :: count
    end function
    integer(c_int) function c_reader_skipped(reader, timeout, ranges, count) &
        bind(c, name="sluice_reader_skipped")
      import
      type(c_ptr), value :: reader
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: ranges
      integer(c_size_t), intent(out) :: count
    end function

    integer(c_int) function c_declare(client, stream, step, declaration, timeout) &
        bind(c, name="sluice_declare")
      import
      type(c_ptr), value :: client, declaration
      character(c_char), intent(in) :: stream(*)
      integer(c_int64_t), value :: step, timeout
    end function
    integer(c_int) function c_put(writer, step, declaration, pieces, along, count, flags, &
                                  timeout) bind(c, name="sluice_put_along")
      import
      type(c_ptr), value :: writer, declaration
      integer(c_int64_t), value :: step, timeout
      type(c_piece), intent(in) :: pieces(*)
      type(c_along), intent(in) :: along(*)
      integer(c_size_t), value :: count
      integer(c_int), value :: flags
    end function
    integer(c_int) function c_start_put(writer, step, declaration, pieces, along, count, flags, &
                                        timeout, buffer, request) &
      bind(c, name="sluice_start_put_buffered")
      import
      type(c_ptr), value :: writer, declaration
      integer(c_int64_t), value :: step, timeout, buffer
      type(c_piece), intent(in) :: pieces(*)
      type(c_along), intent(in) :: along(*)
      integer(c_size_t), value :: count
      integer(c_int), value :: flags
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_begin(writer, step, declaration, draft) bind(c, name="sluice_begin")
      import
      type(c_ptr), value :: writer, declaration
      integer(c_int64_t), value :: step
      type(c_ptr), intent(out) :: draft
    end function
    integer(c_int) function c_draft_add(draft, pieces, along, count, timeout, buffer) &
      bind(c, name="sluice_draft_add_buffered")
      import
      type(c_ptr), value :: draft
      type(c_piece), intent(in) :: pieces(*)
      type(c_along), intent(in) :: along(*)
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: timeout, buffer
    end function
    integer(c_int) function c_draft_seal(draft, timeout) bind(c, name="sluice_draft_seal")
      import
      type(c_ptr), value :: draft
      integer(c_int64_t), value :: timeout
    end function
    subroutine c_draft_drop(draft) bind(c, name="sluice_draft_drop")
      import
      type(c_ptr), value :: draft
    end subroutine
    subroutine c_draft_free(draft) bind(c, name="sluice_draft_free")
      import
      type(c_ptr), value :: draft
    end subroutine
    logical(c_bool) function c_call_done(request) bind(c, name="sluice_call_done")
      import
      type(c_ptr), value :: request
    end function
    integer(c_int) function c_call_wait(request, step) bind(c, name="sluice_call_wait")
      import
      type(c_ptr), value :: request, step
    end function
    integer(c_int) function c_call_wait_copied(request) bind(c, name="sluice_call_wait_copied")
      import
      type(c_ptr), value :: request
    end function

    integer(c_int) function c_open(reader, number, timeout, step) bind(c, name="sluice_open")
      import
      type(c_ptr), value :: reader
      integer(c_int64_t), value :: number, timeout
      type(c_ptr), intent(out) :: step
    end function
    integer(c_int) function c_next(reader, timeout, step) bind(c, name="sluice_next")
      import
      type(c_ptr), value :: reader
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: step
    end function
    integer(c_int) function c_reader_release(reader, number, timeout) &
        bind(c, name="sluice_reader_release")
      import
      type(c_ptr), value :: reader
      integer(c_int64_t), value :: number, timeout
    end function
    integer(c_int) function c_reader_confirm(reader, timeout) bind(c, name="sluice_reader_confirm")
      import
      type(c_ptr), value :: reader
      integer(c_int64_t), value :: timeout
    end function
    integer(c_int64_t) function c_step_number(step) bind(c, name="sluice_step_number")
      import
      type(c_ptr), value :: step
    end function
    integer(c_int32_t) function c_step_attempt(step) bind(c, name="sluice_step_attempt")
      import
      type(c_ptr), value :: step
    end function
    integer(c_int32_t) function c_step_delivery(step) bind(c, name="sluice_step_delivery")
      import
      type(c_ptr), value :: step
    end function
    integer(c_size_t) function c_array_count(step) bind(c, name="sluice_step_array_count")
      import
      type(c_ptr), value :: step
    end function
    integer(c_int) function c_step_array(step, index, array) bind(c, name="sluice_step_array")
      import
      type(c_ptr), value :: step
      integer(c_size_t), value :: index
      type(c_array), intent(out) :: array
    end function
    integer(c_int) function c_find_array(step, name, array) bind(c, name="sluice_step_find_array")
      import
      type(c_ptr), value :: step
      character(c_char), intent(in) :: name(*)
      type(c_array), intent(out) :: array
    end function
    integer(c_int) function c_set_keep_newest(declaration, keep) &
        bind(c, name="sluice_declaration_set_keep_newest")
      import
      type(c_ptr), value :: declaration
      logical(c_bool), value :: keep
    end function
    integer(c_int) function c_set_shared(declaration, array, shared) &
        bind(c, name="sluice_declaration_set_shared")
      import
      type(c_ptr), value :: declaration, array
      logical(c_bool), value :: shared
    end function
    integer(c_int) function c_set_fixed(declaration, array, fixed) &
        bind(c, name="sluice_declaration_set_fixed")
      import
      type(c_ptr), value :: declaration, array
      logical(c_bool), value :: fixed
    end function
    integer(c_int) function c_fixed(step, array, fixed) bind(c, name="sluice_step_fixed")
      import
      type(c_ptr), value :: step, array
      logical(c_bool), intent(out) :: fixed
    end function
    integer(c_int16_t) function c_to_float16(number) bind(c, name="sluice_to_float16")
      import
      real(c_double), value :: number
    end function
    integer(c_int16_t) function c_to_bfloat16(number) bind(c, name="sluice_to_bfloat16")
      import
      real(c_double), value :: number
    end function
    integer(c_int) function c_set_keep_bits(declaration, array, bits) &
        bind(c, name="sluice_declaration_set_keep_bits")
      import
      type(c_ptr), value :: declaration, array
      integer(c_int32_t), value :: bits
    end function
    integer(c_int) function c_keep_bits(step, array, bits) bind(c, name="sluice_step_keep_bits")
      import
      type(c_ptr), value :: step, array
      integer(c_int32_t), intent(out) :: bits
    end function
    integer(c_int) function c_set_convertible(declaration, array, convertible) &
        bind(c, name="sluice_declaration_set_convertible")
      import
      type(c_ptr), value :: declaration, array
      logical(c_bool), value :: convertible
    end function
    integer(c_int) function c_convertible(step, array, convertible) &
        bind(c, name="sluice_step_convertible")
      import
      type(c_ptr), value :: step, array
      logical(c_bool), intent(out) :: convertible
    end function
    integer(c_int) function c_set_attribute(declaration, array, attribute) &
        bind(c, name="sluice_declaration_set_attribute")
      import
      type(c_ptr), value :: declaration, array
      type(c_attribute), intent(in) :: attribute
    end function
    integer(c_int) function c_attributes(step, array, attributes, count) &
        bind(c, name="sluice_step_attributes")
      import
      type(c_ptr), value :: step, array
      type(c_ptr), intent(out) :: attributes
      integer(c_size_t), intent(out) :: count
    end function
    integer(c_int) function c_find_attribute(step, array, name, attribute) &
        bind(c, name="sluice_step_find_attribute")
      import
      type(c_ptr), value :: step, array
      character(c_char), intent(in) :: name(*)
      type(c_attribute), intent(out) :: attribute
    end function
    integer(c_int) function c_open_observer(client, stream, observer) &
        bind(c, name="sluice_open_observer")
      import
      type(c_ptr), value :: client
      character(c_char), intent(in) :: stream(*)
      type(c_ptr), intent(out) :: observer
    end function
    integer(c_int) function c_observer_steps(observer, timeout, numbers, count) &
        bind(c, name="sluice_observer_steps")
      import
      type(c_ptr), value :: observer
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: numbers
      integer(c_size_t), intent(out) :: count
    end function
    integer(c_int) function c_observe(observer, number, timeout, step) bind(c, name="sluice_observe")
      import
      type(c_ptr), value :: observer
      integer(c_int64_t), value :: number, timeout
      type(c_ptr), intent(out) :: step
    end function
    integer(c_int) function c_holes(step, name, timeout, boxes, count) &
        bind(c, name="sluice_step_holes")
      import
      type(c_ptr), value :: step
      character(c_char), intent(in) :: name(*)
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: boxes
      integer(c_size_t), intent(out) :: count
    end function
    integer(c_int) function c_get(step, pieces, along, every, count, timeout) &
        bind(c, name="sluice_get_every")
      import
      type(c_ptr), value :: step
      type(c_piece), intent(in) :: pieces(*)
      type(c_along), intent(in) :: along(*)
      type(c_ptr), intent(in) :: every(*)
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: timeout
    end function
    integer(c_int) function c_start_get(step, pieces, along, every, count, timeout, request) &
        bind(c, name="sluice_start_get_every")
      import
      type(c_ptr), value :: step
      type(c_piece), intent(in) :: pieces(*)
      type(c_along), intent(in) :: along(*)
      type(c_ptr), intent(in) :: every(*)
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: timeout
      type(c_ptr), intent(out) :: request
    end function
    integer(c_int) function c_get_statistics(step, region, count, timeout, found) &
        bind(c, name="sluice_get_statistics")
      import
      type(c_ptr), value :: step
      type(c_region), intent(in) :: region
      integer(c_size_t), value :: count
      integer(c_int64_t), value :: timeout
      type(sluice_statistics), intent(inout) :: found
    end function
  end interface

contains

  ! Without its padding, and with a NUL.
  pure function to_c(text)
    character(*), intent(in) :: text
    character(len_trim(text) + 1, c_char) :: to_c
    to_c = trim(text)//c_null_char
  end function

  subroutine from_c(pointer, text)
    type(c_ptr), intent(in) :: pointer
    character(:), allocatable, intent(out) :: text
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(pointer, letters, [c_strlen(pointer)])
    allocate (character(size(letters)) :: text)
    if (size(letters) > 0) text(:) = transfer(letters, text)
  end subroutine

end module

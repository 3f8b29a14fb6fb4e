! See ranks.c. MPI_MODULE is mpi or mpi_f08.
program ranks_together
  use MPI_MODULE
  use sluice
  use sluice_mpi
  implicit none
  type(sluice_client) :: client
  type(sluice_writer) :: writer
  type(sluice_reader) :: reader
  type(sluice_step) :: step
  type(sluice_declaration) :: layout
  type(sluice_status) :: status
  character(400) :: stream, word
  integer :: me, ranks, participants, error, all(8) = 0

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, me, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call get_command_argument(1, stream)
  call get_command_argument(2, word)
  read (word, *) participants
  call client%connect(status, timeout=5.0)
  call client%open_writer(stream, sluice_ranks_of(MPI_COMM_WORLD), writer, status); call check()
  call layout%create(participants, status); call check()
  call layout%set_array("a", sluice_int32, status, [participants]); call check()
  call layout%add_consumers("g", participants, status); call check()
  call writer%put(0, "a", [me], status, start=[me + 1], declaration=layout); call check()
  call writer%close(status); call check()
  if (participants == ranks) then
    call client%open_reader(stream, "g", sluice_ranks_of(MPI_COMM_WORLD), reader, status)
    call check()
    call reader%next(step, status); call check()
    call step%get("a", all(:ranks), status); call check()
    call step%release(status); call check()
  end if
  print '("0 ", i0)', sum(all)
  call MPI_Finalize(error)
contains
  subroutine check()
    if (.not. status%failed()) return
    print '(i0, 1x, a)', status%code, status%message
    call MPI_Finalize(error)
    stop
  end subroutine
end program

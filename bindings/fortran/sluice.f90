! The Fortran client of Sluice, and the only module that a program uses.
!
! Shapes and indices are in Fortran order and count from 1. Ranks count from 0, as MPI's do.
! Timeouts are in seconds. No call stops the program: each returns a sluice_status.
module sluice
  use sluice_arrays
  use sluice_attributes, only: sluice_attribute
  use sluice_c_api, only: sluice_ranks, sluice_statistics
  use sluice_handles
  use sluice_lists
  use sluice_pieces
  use sluice_statuses
  implicit none
  public
  private :: handle_of, from_c_array, describe, to_c_pieces, inspect, to_int64, to_milliseconds
  private :: place, place_along, take_every, list_handle, report, refuse
end module

// Gives an MPI communicator to the calls that open writers or readers together, in C or C++. Only
// the program that includes this is compiled and linked with MPI.
#ifndef SLUICE_MPI_H_
#define SLUICE_MPI_H_

// NOLINTBEGIN(modernize-*,readability-identifier-naming): this header is C.
#include <mpi.h>

#include "sluice/sluice.h"

static inline bool sluice_mpi_maximize(int64_t handle, int64_t* values, int count) {
  return MPI_Allreduce(MPI_IN_PLACE, values, count, MPI_INT64_T, MPI_MAX,
                       MPI_Comm_f2c((MPI_Fint)handle)) == MPI_SUCCESS;
}

// It serves as long as the communicator does, which must not be an intercommunicator.
static inline sluice_ranks sluice_ranks_of(MPI_Comm communicator) {
  int rank = 0;
  int size = 0;
  if (communicator != MPI_COMM_NULL) {
    MPI_Comm_rank(communicator, &rank);
    MPI_Comm_size(communicator, &size);
  }
  const sluice_ranks ranks = {(uint32_t)rank, (uint32_t)size, MPI_Comm_c2f(communicator),
                              sluice_mpi_maximize};
  return ranks;
}
// NOLINTEND(modernize-*,readability-identifier-naming)

#endif  // SLUICE_MPI_H_

// The ranks that opened an engine together. Each call is collective. Without MPI there is one.
#pragma once

#include <adios2/common/ADIOSConfig.h>

#include <optional>
#include <vector>

#include "base/basics.h"

#ifdef ADIOS2_HAVE_MPI
#include <mpi.h>
#endif

namespace sluice::adios {

class Ranks {
 public:
  Ranks() = default;
#ifdef ADIOS2_HAVE_MPI
  // MPI_COMM_NULL is a program that does not use MPI.
  explicit Ranks(MPI_Comm communicator);
#endif
  // All of the program's, if it uses MPI. Nothing collective may be called on them.
  [[nodiscard]] static std::optional<Ranks> World();
  // Has MPI_Finalize call it, before that waits for other programs of the job.
  static void AtFinalize(void (*call)());

  [[nodiscard]] std::uint32_t rank() const { return rank_; }
  [[nodiscard]] std::uint32_t size() const { return size_; }

  // Not collective.
  [[nodiscard]] bool MayBePartOfJob() const;

  void Barrier() const;
  // Rank 0's.
  [[nodiscard]] Bytes Broadcast(Bytes bytes) const;
  // By rank.
  [[nodiscard]] std::vector<Bytes> AllGather(const Bytes& bytes) const;
  // These three work on each element apart.
  [[nodiscard]] std::vector<long double> Least(std::vector<long double> values) const;
  [[nodiscard]] std::vector<std::uint64_t> Sum(std::vector<std::uint64_t> values) const;
  [[nodiscard]] std::vector<std::uint64_t> SumOfLowerRanks(std::vector<std::uint64_t> values) const;

 private:
#ifdef ADIOS2_HAVE_MPI
  MPI_Comm communicator_ = MPI_COMM_NULL;
#endif
  int rank_ = 0;
  int size_ = 1;
};

}  // namespace sluice::adios

#include <numeric>

#include "ranks.h"

namespace sluice::adios {
namespace {

int CountOf(const auto& values) { return static_cast<int>(values.size()); }

}  // namespace

Ranks::Ranks(MPI_Comm communicator) : communicator_(communicator) {
  if (communicator == MPI_COMM_NULL) return;
  MPI_Comm_rank(communicator, &rank_);
  MPI_Comm_size(communicator, &size_);
}

std::optional<Ranks> Ranks::World() {
  int begun = 0;
  int ended = 0;
  MPI_Initialized(&begun);
  MPI_Finalized(&ended);
  return begun != 0 && ended == 0 ? std::optional(Ranks(MPI_COMM_WORLD)) : std::nullopt;
}

void Ranks::AtFinalize(void (*call)()) {
  if (!World()) return;
  const auto on_deletion = [](MPI_Comm, int, void* function, void*) {
    reinterpret_cast<void (*)()>(function)();
    return int{MPI_SUCCESS};
  };
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_deletion, &key, nullptr);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, reinterpret_cast<void*>(call));
}

bool Ranks::MayBePartOfJob() const { return World().value_or(Ranks()).size() > size(); }

void Ranks::Barrier() const {
  if (size_ > 1) MPI_Barrier(communicator_);
}

Bytes Ranks::Broadcast(Bytes bytes) const {
  if (size_ == 1) return bytes;
  int count = CountOf(bytes);
  MPI_Bcast(&count, 1, MPI_INT, 0, communicator_);
  bytes.resize(count);
  MPI_Bcast(bytes.data(), count, MPI_BYTE, 0, communicator_);
  return bytes;
}

std::vector<Bytes> Ranks::AllGather(const Bytes& bytes) const {
  if (size_ == 1) return {bytes};
  const int count = CountOf(bytes);
  std::vector<int> counts(size_);
  MPI_Allgather(&count, 1, MPI_INT, counts.data(), 1, MPI_INT, communicator_);
  std::vector<int> starts(size_ + 1);
  std::partial_sum(counts.begin(), counts.end(), starts.begin() + 1);
  Bytes all(starts.back());
  if (!all.empty()) {
    MPI_Allgatherv(bytes.data(), count, MPI_BYTE, all.data(), counts.data(), starts.data(),
                   MPI_BYTE, communicator_);
  }
  std::vector<Bytes> each;
  each.reserve(size_);
  for (int rank = 0; rank < size_; ++rank) {
    each.emplace_back(all.begin() + starts[rank], all.begin() + starts[rank + 1]);
  }
  return each;
}

std::vector<long double> Ranks::Least(std::vector<long double> values) const {
  if (size_ == 1) return values;
  MPI_Allreduce(MPI_IN_PLACE, values.data(), CountOf(values), MPI_LONG_DOUBLE, MPI_MIN,
                communicator_);
  return values;
}

std::vector<std::uint64_t> Ranks::Sum(std::vector<std::uint64_t> values) const {
  if (size_ == 1) return values;
  MPI_Allreduce(MPI_IN_PLACE, values.data(), CountOf(values), MPI_UINT64_T, MPI_SUM, communicator_);
  return values;
}

std::vector<std::uint64_t> Ranks::SumOfLowerRanks(std::vector<std::uint64_t> values) const {
  if (size_ > 1) {
    MPI_Exscan(MPI_IN_PLACE, values.data(), CountOf(values), MPI_UINT64_T, MPI_SUM, communicator_);
  }
  if (rank_ == 0) values.assign(values.size(), 0);
  return values;
}

}  // namespace sluice::adios

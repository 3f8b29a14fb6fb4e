#include "ranks.h"

// NOLINTBEGIN(readability-convert-member-functions-to-static)
namespace sluice::adios {

std::optional<Ranks> Ranks::World() { return std::nullopt; }
void Ranks::AtFinalize(void (* /*call*/)()) {}
// The program may use MPI though its ADIOS2 does not.
bool Ranks::MayBePartOfJob() const { return true; }

void Ranks::Barrier() const {}
Bytes Ranks::Broadcast(Bytes bytes) const { return bytes; }
std::vector<Bytes> Ranks::AllGather(const Bytes& bytes) const { return {bytes}; }
std::vector<long double> Ranks::Least(std::vector<long double> values) const { return values; }
std::vector<std::uint64_t> Ranks::Sum(std::vector<std::uint64_t> values) const { return values; }
std::vector<std::uint64_t> Ranks::SumOfLowerRanks(std::vector<std::uint64_t> values) const {
  values.assign(values.size(), 0);
  return values;
}

}  // namespace sluice::adios
// NOLINTEND(readability-convert-member-functions-to-static)

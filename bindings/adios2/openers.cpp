#include "openers.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "catalog.h"
#include "client/run_variables.h"

namespace sluice::adios {

Openers::Openers(const Ranks& ranks, const Settings& settings) {
  const std::string name = settings.run.empty() ? client::RunNameInEnvironment() : settings.run;
  if (!name.empty()) name_ = DigestOf(std::as_bytes(std::span(name))).low;
  const std::optional<Ranks> world = Ranks::World();
  if (!world) return;
  job_size_ = world->size();
  for (const Bytes& rank : ranks.AllGather(Encode(world->rank()))) {
    ranks_.push_back(Must(Decode<std::uint32_t>(rank)));
  }
}

RunMark Openers::MarkOf(std::uint64_t key, Step first) const {
  return {key, first, name_, job_size_, ranks_.empty() ? 0 : ranks_.front()};
}

Kinship Openers::KinshipTo(const RunMark& mark, Step first) const {
  // In the same job, the rank that began the run would remember it.
  const bool has_forgotten = std::ranges::count(ranks_, mark.opener) > 0;
  if (mark.first != first || mark.job_size != job_size_ || has_forgotten) return Kinship::kOtherRun;
  if (name_ == 0) return Kinship::kUnknown;
  return mark.name == name_ ? Kinship::kSameRun : Kinship::kOtherRun;
}

}  // namespace sluice::adios

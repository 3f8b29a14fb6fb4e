// The memory and bells that the processes of a fake host share.
#pragma once

#include <map>
#include <memory>

#include "sim/fakes/network.h"

namespace sluice::sim {

class Neighbourhoods {
 public:
  explicit Neighbourhoods(Scheduler& scheduler) : scheduler_(scheduler) {}

  // As io::Loop::Meet. The memory lasts while anyone has it.
  std::unique_ptr<io::Neighbours> Meet(Site site, std::string_view name, std::size_t bytes,
                                       io::Task on_ring);

  // The memory of each meeting whose name has that in it.
  [[nodiscard]] std::vector<ByteSpan> MemoriesNamed(std::string_view part) const;

 private:
  struct Shared;
  class Member;

  Scheduler& scheduler_;
  std::vector<const Strand*> threads_{nullptr};  // By their numbers.
  std::map<std::pair<std::string, std::string>, std::weak_ptr<Shared>> by_host_and_name_;
};

}  // namespace sluice::sim

// When buffers start being copied to flash: as soon as readers lag, and long before memory is
// full, so that eviction later costs no write.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/state.h"
#include "node/pacing.h"

namespace sluice::node {

class SpillPolicy {
 public:
  // The buffers to start on now, in order. Call it regularly: it times the readers.
  std::vector<Generation> Choose(const core::State& state, Duration now);

 private:
  struct Draining {
    std::uint64_t freed_steps = 0;
    Duration since{};
  };

  bool ReadersLag(const core::State& state, const std::string& name, const core::Stream& stream,
                  Duration now);

  std::map<std::string, Draining> streams_;
  Pace warnings_;
};

}  // namespace sluice::node

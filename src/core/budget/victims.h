// The order in which steps that are on flash leave memory.
#pragma once

#include <set>
#include <string>

#include "core/records/state.h"

namespace sluice::core {

// Repair, an admitted step and a step that is read next may take the room of any step that is on
// flash.
enum class Need : std::uint8_t { kBacklog, kVital };

// It remembers where it has found none, so it lasts only while no step is freed or pinned.
class Victims {
 public:
  Victims(State& state, Need need) : state_(state), need_(need) {}

  // Takes the step that will be read last out of memory, on the nodes that have it on flash.
  // False if there is none among the streams that the pattern names.
  bool EvictOne(std::string_view streams = "*");

 private:
  [[nodiscard]] StagedStep* Find(std::string_view streams) const;

  State& state_;
  Need need_;
  std::set<std::string, std::less<>> exhausted_;
};

}  // namespace sluice::core

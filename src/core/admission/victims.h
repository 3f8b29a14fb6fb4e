// The order in which buffers that are on flash leave memory.
#pragma once

#include <optional>
#include <vector>

#include "core/state.h"

namespace sluice::core {

// Repair, an admitted step and a step that is read next may take the room of any buffer that is on
// flash.
enum class Need : std::uint8_t { kBacklog, kVital };

// Searches the ledger once, however many it evicts. It lasts while no buffer is freed or pinned.
class Victims {
 public:
  Victims(State& state, Need need) : state_(state), need_(need) {}

  // Takes the buffer that will be read last out of memory, on the nodes that have it on flash.
  // False if there is none among the streams that the pattern names.
  bool EvictOne(std::string_view streams = "*");

 private:
  State& state_;
  Need need_;
  std::optional<std::vector<Buffer*>> found_;  // The first to go is the last.
};

}  // namespace sluice::core

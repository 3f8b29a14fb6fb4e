// Which streams an import may have under way at once.
//
// A step that is put stays until it is read. So for a consumer that reads one stream after another,
// later streams must not fill the room that the first unfinished one needs. Streams are begun in
// the order of their names, and only while the cluster holds a step of each from that one on.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "archive/crew.h"

namespace sluice::archive {

struct ExportedBytes {
  std::uint64_t all_steps = 0;
  std::uint64_t largest_step = 0;
};
using ExportSize = std::map<std::string, ExportedBytes>;  // By stream.
// Whether the cluster could have come to hold all of it, beside its other streams, at best. Only a
// step of each stream may then be in the reserve for a lost host.
[[nodiscard]] bool MayHold(const ClusterStatus& status, const ExportSize& size);

class StreamWindow {
 public:
  // Learns the cluster's size, and how much of the finished streams is still unread.
  void Survey(const ClusterStatus& status);
  // Whether the stream may begin, given the size of its largest step. The first always may.
  [[nodiscard]] bool TryBegin(const std::string& stream, std::uint64_t step_bytes);
  // `bytes` is the size of all its steps.
  void Finish(const std::string& stream, std::uint64_t bytes);

 private:
  struct Share {
    std::uint64_t room = 0;
    bool finished = false;
  };

  // About what admission reserves, for stripes one fragment narrower than usual.
  [[nodiscard]] std::uint64_t RoomFor(std::uint64_t bytes) const {
    return bytes + bytes / data_fragments_ * parity_fragments_;
  }

  std::map<std::string, Share> shares_;
  std::uint64_t capacity_ = 0;
  std::uint32_t data_fragments_ = 1;
  std::uint32_t parity_fragments_ = 0;
};

// What a MiB of a step is admitted with, which more hosts make less.
[[nodiscard]] std::uint64_t RoomForAMiB(const ClusterStatus& status);
// A quota that holds no less data here than it did where a MiB took `room_there`.
[[nodiscard]] Quota HoldingAsMuch(Quota quota, std::uint64_t room_there, const ClusterStatus& here);

}  // namespace sluice::archive

// The machines that a run's ranks are spread over. The first coordinates the others.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "harness/board.h"
#include "wire/handshake.h"

namespace sluice::bench {

// This machine's dealings with the others. As it stands, it serves a run that has no others.
// Only Attach starts a thread, so the process may fork before that.
class Hosts {
 public:
  explicit Hosts(std::string stream) : stream_(std::move(stream)) {}
  virtual ~Hosts() = default;

  [[nodiscard]] const std::string& stream() const { return stream_; }
  [[nodiscard]] Nanos clock_offset() const { return clock_offset_; }

  // From now on, Poll keeps the board's levels and failure in step with the other hosts'.
  // The board must outlive this object.
  virtual void Attach(const Board& board) { board_ = &board; }
  // Works, or sleeps, for up to `limit`.
  virtual void Poll(Duration limit) { std::ignore = board_->Sleep(limit); }
  // Takes this host's records. On the first host, it adds all the others' to them.
  [[nodiscard]] virtual Status Gather(std::vector<StepRecord>& /*records*/) { return {}; }
  // Ends the run, which fails on all hosts if it failed on any.
  [[nodiscard]] virtual Status Conclude(Status outcome) { return outcome; }

 protected:
  std::string stream_;
  Nanos clock_offset_ = 0;
  const Board* board_ = nullptr;
};

struct Meeting {
  Address coordinator;
  wire::Credentials credentials;  // The cluster's: hosts prove its key to each other.
  Digest workload;
  std::uint32_t hosts = 1;
  std::uint32_t host_index = 0;
  std::uint32_t steps = 0;
  Duration patience{};
};

// For the first host. Returns once all the others have joined.
[[nodiscard]] Result<std::unique_ptr<Hosts>> Coordinate(const Meeting& meeting, std::string stream);
// For the others, which may start before it.
[[nodiscard]] Result<std::unique_ptr<Hosts>> Follow(const Meeting& meeting);

}  // namespace sluice::bench

// A ledger with its leader's clocks, and with nodes that hold no bytes but report as real ones do.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/ledger.h"
#include "node/leader/warden.h"

namespace sluice::test {

struct RigOptions {
  NodeId nodes = 5;
  std::uint64_t memory_bytes = 16 * kMiB;
  std::uint64_t flash_bytes = 0;
  std::uint64_t ledger_bytes = 64 * kMiB;
  bool lends = false;
};

// A step of one array of bytes, read by the group "analysis".
Declaration StepOf(std::uint64_t bytes, std::uint32_t participants = 1,
                   std::uint32_t consumers = 1);
core::Declare DeclareOf(Step step, const Declaration& declaration);

struct Slice {
  Step step = 0;
  Rank rank = 0;
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  bool seal = true;
  std::string contents{};
};

class Rig {
 public:
  explicit Rig(const RigOptions& options = {});

  [[nodiscard]] const core::Ledger& ledger() const { return ledger_; }
  [[nodiscard]] const core::State& state() const { return ledger_.state(); }
  // An empty stream if the ledger has none of that name.
  [[nodiscard]] const core::Stream& StreamOf(const std::string& name) const;
  [[nodiscard]] const core::StagedStep* Find(const std::string& stream, Step step) const;
  [[nodiscard]] Receipt ReceiptOf(NodeId node) const;

  // A command in the stream's present epoch.
  [[nodiscard]] core::Command About(const std::string& stream,
                                    core::StreamCommand::Action action) const;
  // Stripes a slice over the emptiest nodes.
  [[nodiscard]] core::Commit Store(const std::string& stream, const Slice& slice);
  // The node's process starts again.
  [[nodiscard]] core::Join Restart(NodeId node);

  // Applies one log entry, and returns the outcome of its last command.
  core::Outcome Apply(std::vector<core::Command> commands);
  core::Outcome Apply(core::Command command) { return Apply(std::vector{std::move(command)}); }
  core::Outcome Apply(const std::string& stream, core::StreamCommand::Action action) {
    return Apply(About(stream, std::move(action)));
  }
  // Lets time pass: nodes report, copy to flash what they are told to, and the warden acts.
  void Advance(Duration time);

  // Called after each entry.
  std::function<void(const std::vector<core::Command>&, ByteView entry, const core::Applied&)>
      on_applied;
  // What every heartbeat says: the leases that it renews, and that flash takes no time.
  wire::Heartbeat clients{.flash_speed = FlashSpeed{1024 * kGiB, 1024 * kGiB}};
  std::set<NodeId> silent;
  std::set<NodeId> slow_to_spill;  // They copy nothing to flash.

  static constexpr Incarnation kOrigin{1};

 private:
  void CopyToFlash();

  core::Ledger ledger_;
  node::Warden warden_{ledger_.state()};
  std::uint64_t last_id_ = kMaxNodes;
};

}  // namespace sluice::test

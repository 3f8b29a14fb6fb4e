// For tests of a single member or log file, which never come to a salvage.
#pragma once

#include "consensus/member.h"

namespace sluice::sim {

class LoneHost : public consensus::Host {
 public:
  [[nodiscard]] bool InTouch() const override { return false; }
  [[nodiscard]] consensus::Disk OnDisk() const override { return {}; }
  void Pledge(std::uint64_t /*ballot*/) override {}
  [[nodiscard]] bool OutlastLosses(const std::set<NodeId>& /*nodes*/) const override {
    return true;
  }
  [[nodiscard]] bool MayHaveBeenLeftBehind(const consensus::Disks& /*disks*/) const override {
    return false;
  }
  [[nodiscard]] consensus::Roster RosterFor(const std::set<NodeId>& /*members*/,
                                            std::span<const ByteView> /*unapplied*/) override {
    return {};
  }
  [[nodiscard]] Bytes Salvage(std::span<const ByteView> /*unapplied*/,
                              const consensus::Disks& /*disks*/, const consensus::Lack& /*lack*/,
                              LogIndex /*era*/) override {
    Panic("nothing is salvaged");
  }

 protected:
  ~LoneHost() = default;
};

}  // namespace sluice::sim

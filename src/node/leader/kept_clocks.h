// A voter's copy of the leader's clocks. It is also kept in a file beside the log, so that a
// restart of the voters restarts no timeout. Losing that file only makes a verdict late.
#pragma once

#include "core/records/overview.h"
#include "io/directory.h"
#include "io/loop.h"
#include "wire/clock_messages.h"

namespace sluice::node {

class KeptClocks {
 public:
  // `folder` is written on `writer`. `offset` is as NodeConfig::clock_offset.
  KeptClocks(const core::Overview& state, io::Loop& loop, io::Directory& folder, io::Loop& writer,
             Duration offset)
      : state_(state), loop_(loop), folder_(folder), writer_(writer), offset_(offset) {}

  void Load();
  void Note(wire::Clocks clocks);
  // With how long ago they were read.
  [[nodiscard]] std::pair<wire::Clocks, Duration> ForNewLeader() const;

 private:
  struct Reading {
    wire::Clocks clocks;
    Duration at{};  // Since 1970.
    core::Landmark ledger{};
  };

  void Save();

  const core::Overview& state_;
  io::Loop& loop_;
  io::Directory& folder_;
  io::Loop& writer_;
  Duration offset_;
  Reading last_;
  bool has_file_ = false;
  bool saving_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node

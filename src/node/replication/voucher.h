// Speaks for this node's disk, if a salvage has missed it (core/membership/withheld.h).
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "core/state.h"
#include "node/replication/disk_copy.h"

namespace sluice::node {

class Voucher {
 public:
  // `state` is what the node's copy on disk has, and nothing else yet.
  Voucher(const Self& self, const core::State& state, const Feed& feed, Proposer& proposer,
          DiskCopy& disk_copy);

  void Tick();
  // The node must not join meanwhile, which would replace the copy.
  [[nodiscard]] bool HasToSpeak() const { return SalvageToAnswer().has_value(); }

 private:
  struct Item {
    const std::string* stream = nullptr;
    const core::Buffer* buffer = nullptr;  // Null for the stream's history.
  };

  [[nodiscard]] std::optional<LogIndex> SalvageToAnswer() const;
  // If the copy has gone on by a salvage of its own, beside that one: its first index, or else 0.
  [[nodiscard]] LogIndex RivalOf(LogIndex salvage) const;
  // How much the copy has of the history that the salvage lacks.
  [[nodiscard]] LogIndex Through(LogIndex salvage) const;
  void ReadCopy();
  void ListWhatToBring(LogIndex salvage);
  void BringSome(LogIndex salvage);
  [[nodiscard]] core::Unheard UnheardByCopy(LogIndex salvage) const;
  void TellFromCopy(core::Vouch& vouch) const;
  void Propose(core::Command command);

  const Self& self_;
  const core::State& state_;
  const Feed& feed_;
  Proposer& proposer_;
  DiskCopy& disk_copy_;

  const LogIndex copied_through_;
  const Era copied_in_;
  std::map<LogIndex, LogIndex> own_salvages_;  // That copy's, each with its `known_through`.

  std::shared_ptr<const core::Ledger> copy_;  // Only if it is needed.
  std::pair<LogIndex, Era> listed_for_;       // Another salvage may lose what has been brought.
  std::deque<Item> to_bring_;
  std::size_t under_way_ = 0;
  Pace reads_;
  Pace warnings_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node

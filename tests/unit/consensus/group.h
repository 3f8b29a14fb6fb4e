// A seeded simulation of members and nothing else, which checks every entry that a host applies.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "consensus/member.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/rng.h"

namespace sluice::consensus {

class Group {
 public:
  struct Conditions {
    Duration delay = 1ms;  // One way.
    Duration jitter = 1ms;
    std::uint64_t drop_percent = 0;
    std::uint64_t repeat_percent = 0;  // A repeat comes up to a second late.
    std::set<std::pair<NodeId, NodeId>> cuts;
  };
  struct Load {
    std::uint64_t propose_percent = 20;  // Of milliseconds.
    std::size_t entry_bytes = 16;
    std::size_t state_bytes = 0;
    bool feed = true;  // Hosts also get committed entries from each other.
  };

  // A host whose state is a hash of all that it has applied.
  class Node final : public Host {
   public:
    Node(Group& group, NodeId id) : domain(id), group_(group), id_(id) {}
    void Send(NodeId to, Bytes message) override { group_.Post(id_, to, std::move(message)); }
    [[nodiscard]] LogIndex Applied() const override { return applied_; }
    void Apply(LogIndex index, ByteView entry) override;
    [[nodiscard]] Bytes Snapshot() const override;
    void Restore(ByteView snapshot) override;
    [[nodiscard]] bool InTouch() const override { return false; }
    [[nodiscard]] consensus::Disk OnDisk() const override { return {}; }
    void Pledge(std::uint64_t /*ballot*/) override {}
    [[nodiscard]] bool OutlastLosses(const std::set<NodeId>& /*nodes*/) const override {
      return true;
    }
    [[nodiscard]] bool MayHaveBeenLeftBehind(const Disks& /*disks*/) const override {
      return false;
    }
    [[nodiscard]] Roster RosterFor(const std::set<NodeId>& members,
                                   std::span<const ByteView> unapplied) override;
    [[nodiscard]] Bytes Salvage(std::span<const ByteView> unapplied, const Disks& disks,
                                const Lack& lack, LogIndex era) override;

    std::unique_ptr<Member> member;  // Null while it is down.
    sim::FakeDirectory disk;
    NodeId domain;
    bool draining = false;
    Instant paused_until;

   private:
    friend Group;
    Group& group_;
    NodeId id_;
    LogIndex applied_ = 0;
    std::uint64_t hash_ = 0;
    std::uint64_t run_ = 0;
  };

  Group(std::size_t nodes, std::uint64_t seed, std::size_t domains = kMaxNodes);

  // From node 0.
  void Found();
  void Kill(NodeId node);
  // Kills it first, if it is up.
  void Restart(NodeId node);
  void RestartAll();

  void Run(Duration duration);
  // How long it took; nothing if it had not happened within `limit`.
  std::optional<Duration> RunUntil(const std::function<bool()>& done, Duration limit);
  // Until an entry proposed from now on is committed.
  std::optional<Duration> RunUntilCommit(Duration limit);
  // Until a leader has that many voters, all running with a log, and commits.
  [[nodiscard]] bool Settle(std::size_t voters, Duration limit = 10s);

  Node& operator[](NodeId node) { return nodes_.at(node); }
  [[nodiscard]] NodeId size() const { return static_cast<NodeId>(nodes_.size()); }
  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] LogIndex committed() const { return history_.size(); }
  // The running node that leads in the highest term, or kNoNode.
  [[nodiscard]] NodeId Leader() const;
  // The leader's, ascending.
  [[nodiscard]] std::vector<NodeId> Voters() const;
  // Empty unless hosts have disagreed, two members have led in one term, or one has salvaged.
  [[nodiscard]] const std::string& violation() const { return violation_; }

  Conditions network;
  Load load;
  bool steering = true;
  std::size_t losses = 1;  // Of domains at once, that the voters must outlast.
  sim::Rng rng;
  std::function<void(NodeId from, NodeId to, const Bytes& message)> on_send;

 private:
  struct Packet {
    NodeId from = 0;
    NodeId to = 0;
    std::uint64_t run = 0;
    Bytes message;
  };
  struct Report {
    Seat seat;
    Instant at;
  };

  void Post(NodeId from, NodeId to, Bytes message);
  void Observe(LogIndex index, std::uint64_t hash);
  [[nodiscard]] bool Awake(NodeId node) const;
  [[nodiscard]] bool Linked(NodeId from, NodeId to) const;
  [[nodiscard]] std::vector<Candidate> CandidatesFor(NodeId leader);
  void Step();
  void Deliver();
  void Lead(NodeId node, bool steer);
  void Feed();

  std::deque<Node> nodes_;
  Instant now_;
  std::multimap<Instant, Packet> packets_;
  std::map<std::pair<NodeId, NodeId>, Instant> link_busy_until_;
  std::map<NodeId, std::map<NodeId, Report>> reports_;  // By leader.
  std::vector<std::uint64_t> history_;                  // The hash as of each index, from 1.
  std::map<std::uint64_t, std::uint64_t> leader_of_term_;
  std::uint64_t proposed_ = 0;
  std::uint64_t newest_committed_ = 0;
  std::string violation_;
};

}  // namespace sluice::consensus

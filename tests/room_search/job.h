// A model, its reader and its monitors. Each makes one call at a time, and waits for it.
#pragma once

#include <functional>

#include "room_search/site.h"

namespace sluice::test::room {

class Job {
 public:
  // Tries its next call, and says whether that has gone through.
  using Actor = std::function<bool()>;

  Job(Site& site, const JobPlan& plan, SessionId session);

  [[nodiscard]] std::vector<Actor> Actors();
  [[nodiscard]] const JobPlan& plan() const { return plan_; }
  // How many steps of each flow are complete.
  [[nodiscard]] std::size_t written() const;
  [[nodiscard]] bool finished() const { return read_ == calls_; }

  // The model dies, if it is between steps. It goes on after a Restart.
  void Crash();
  // Whether it had crashed.
  bool Restart() { return std::exchange(crashed_, false); }

  std::size_t writes_until = 0;  // The model computes for long after so many steps.
  bool reads = false;
  std::string reader_waits_for;

 private:
  // Ranks that keep pace with one another. They are the same part of each flow's.
  struct Team {
    std::size_t call = 0;
    std::uint64_t puts = 0;  // That they have made to its step.
  };
  struct Turn {
    const Flow& flow;
    std::size_t ordinal;
    [[nodiscard]] Step step() const { return ordinal * flow.stride; }
    [[nodiscard]] const Shape& shape() const { return flow.steps[ordinal]; }
  };
  static constexpr std::size_t kTeams = 3;

  // The flows take turns, step by step.
  [[nodiscard]] Turn TurnAt(std::size_t call) const;
  bool OpenWriters();
  [[nodiscard]] SessionId SessionOf(std::size_t team) const;  // Each is a process.
  bool Write(std::size_t team);
  [[nodiscard]] std::optional<Error> Put(const Turn& turn, std::uint64_t number);
  bool Read();
  bool Monitor(const Flow& flow, const std::string& group);

  Site& site_;
  Rig& rig_;
  const JobPlan& plan_;
  SessionId session_;
  std::size_t calls_;
  std::array<Team, kTeams> teams_{};
  std::map<std::string, std::vector<core::Tenure>> tenures_;  // Of the writers that are open.
  std::uint64_t launch_ = 1;
  bool crashed_ = false;
  std::size_t read_ = 0;
};

// A step that one rank puts whole, with no writer. Whether it is in.
bool TryPutWhole(Site& site, const std::string& stream, std::uint64_t bytes);

}  // namespace sluice::test::room

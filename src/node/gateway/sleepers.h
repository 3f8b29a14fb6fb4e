// The calls that wait at a gateway, each under the name of what it waits for.
//
// Thousands may be woken together, and each then looks into the ledger. So past the first few
// hundred of a tick they go on a slice of time each turn, and leave the rest to peers and timers.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "io/coroutine.h"

namespace sluice::node {

class Sleepers {
 public:
  explicit Sleepers(io::Loop& loop) : loop_(loop) {}

  // It may end sooner than `until`, for no reason.
  [[nodiscard]] io::Signal<bool> Sleep(const std::string& name, Instant until);
  [[nodiscard]] bool Has(const std::string& name) const { return by_name_.contains(name); }

  void Wake(const std::string& name);
  void WakeAll();
  // All of them have gone on when this returns.
  void WakeAtOnce(const std::string& name);
  // Wakes those whose time has come.
  void Tick();

 private:
  struct Sleeper {
    Instant until;
    std::function<void(bool)> wake;
  };

  void Rouse(std::vector<Sleeper> sleepers);
  void RouseSlice();

  io::Loop& loop_;
  std::map<std::string, std::vector<Sleeper>> by_name_;
  std::deque<Sleeper> in_line_;
  std::size_t roused_in_tick_ = 0;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node

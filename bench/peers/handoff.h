// What the peers' drivers share: the job's shape, its values, the ranks' loops and the report.
#pragma once

#include <pthread.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "hosts.h"

namespace peers {

inline constexpr int kWarmUpSteps = 2;
inline constexpr int kQueueLimit = 2;  // finished steps that may be unread

using Words = std::span<std::uint64_t>;
// Moves one rank's share of a step.
using Transfer = std::function<void(int step, Words data)>;

[[noreturn]] void Die(const std::string& why);
// A tuning variable, which run.sh always sets.
std::string Setting(const char* name);

// One field of 64-bit words, cut evenly among the producers and among the consumers.
struct Shape {
  std::string peer;
  int producers = 0;
  int consumers = 0;
  int steps = 0;
  int compute_ms = 0;
  std::size_t slice = 0;  // words a producer writes
  std::size_t chunk = 0;  // words in each value or block that it hands to the peer
  std::size_t part = 0;   // words a consumer reads

  // PEER PRODUCERS CONSUMERS SLICE_BYTES STEPS COMPUTE_MS
  static Shape Parse(std::span<char*> arguments);
};

// A host's ranks share barriers and measurements through a file in the working folder. No field
// data does.
class Job {
 public:
  // One process `creates` the file's contents, before any rank starts its loop.
  Job(Shape shape, bool creates);

  [[nodiscard]] const Shape& shape() const { return shape_; }

  // This host's share of them, and the number of its first.
  [[nodiscard]] int producers() const { return shape_.producers / hosts_.count(); }
  [[nodiscard]] int consumers() const { return shape_.consumers / hosts_.count(); }
  [[nodiscard]] int first_producer() const { return producers() * hosts_.index(); }
  [[nodiscard]] int first_consumer() const { return consumers() * hosts_.index(); }

  // Runs each of this host's ranks in a process of its own, and waits for all.
  void ForkRanks(const std::function<void(int)>& produce,
                 const std::function<void(int)>& consume) const;

  // Runs `work` when fewer than PLACES ranks of its kind on this host are at theirs.
  void InTurn(bool producing, const std::function<void()>& work) const;

  // `put` returns once the slice is acknowledged and may be overwritten.
  void Produce(int producer, const Transfer& put, void (*after_warm_up)() = nullptr) const;
  // `get` fills the consumer's array and frees the staged copy.
  void Consume(int consumer, const Transfer& get, void (*after_warm_up)() = nullptr) const;
  // Prints one line of JSON, with the names that `sluice bench` uses.
  void Report() const;

 private:
  struct Board;

  void Loop(int rank, std::size_t words, void (*after_warm_up)(), const Transfer& run_step) const;

  void Meet(pthread_barrier_t& barrier, int rank) const;

  Shape shape_;
  Hosts hosts_;
  Board* board_ = nullptr;
};

}  // namespace peers

// Has writers take turns, so that what they send to a node at once fits the queues on the way.
//
// A turn lasts from its grant until the fragment has arrived. How many bytes may be on their way
// follows how long turns take, so it grows with the link. See journal/bytes-in-flight.md.
#pragma once

#include <deque>

#include "io/loop.h"

namespace sluice::store {

class Turnstile {
 public:
  using Writer = std::uint64_t;

  explicit Turnstile(io::Loop& loop);

  // Grants come in the order asked for, from a task of the loop. An unused turn soon lapses.
  void Await(Writer writer, std::uint32_t bytes, io::Task grant);
  // Ends the writer's oldest turn, if it has one.
  void Arrived(Writer writer);
  // The writer needs one turn fewer. If it still waits for that one, its `grant` is called now.
  void Waive(Writer writer);
  // None of its grants is called any more.
  void Forget(Writer writer);

  // Of the turns that have begun, and neither ended nor lapsed.
  [[nodiscard]] std::uint64_t granted_bytes() const;

 private:
  struct Waiting {
    Writer writer = 0;
    std::uint32_t bytes = 0;
    io::Task grant;
  };
  struct Turn {
    Writer writer = 0;
    std::uint32_t bytes = 0;
    Instant began;
  };
  using Turns = std::deque<Turn>;

  void End(const Turns::iterator& turn);
  void AdmitSoon();
  void Admit();
  void AdmitAtNextLapse();

  io::Loop& loop_;
  std::deque<Waiting> waiting_;
  Turns turns_;  // Oldest first.
  std::uint64_t granted_bytes_ = 0;
  std::uint64_t limit_bytes_;
  bool admit_posted_ = false;
  bool lapse_awaited_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::store

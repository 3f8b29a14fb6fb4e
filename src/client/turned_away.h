// The puts of a session that wait for room, and that their gateway had no place to keep waiting.
//
// One of them for each step goes on asking. The rest wait here until the step has room, or that one
// ends. See journal/waiting-puts.md.
#pragma once

#include <map>
#include <string>

#include "io/coroutine.h"
#include "sluice/model.h"

namespace sluice::client {

class TurnedAway {
 public:
  // Lasts as long as its put, and `stream` outlives it.
  class Place {
   public:
    Place(TurnedAway& all, const std::string& stream, Step step)
        : all_(all), stream_(stream), step_(step) {}
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    // Ends when the put is to ask again, which for the first of a step is at once.
    [[nodiscard]] io::Signal<bool> Wait(Instant deadline);

   private:
    TurnedAway& all_;
    const std::string& stream_;
    Step step_;
  };

  explicit TurnedAway(io::Loop& loop) : loop_(loop) {}

  void Wake(const std::string& stream, Step step);

 private:
  struct Line {
    const Place* asker = nullptr;
    std::vector<std::function<void(bool)>> sleepers{};
    std::unique_ptr<io::Lifetime> timer = std::make_unique<io::Lifetime>();
  };

  io::Loop& loop_;
  std::map<std::pair<std::string, Step>, Line> lines_;
};

}  // namespace sluice::client

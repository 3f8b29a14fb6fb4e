// The puts of a session that wait for room, and that their gateway had no place to keep waiting.
//
// One of them for each step goes on asking. The rest wait here until the step has room, that one
// ends, or a rank of the stream is taken over. See journal/waiting-puts.md.
#pragma once

#include <map>
#include <string>

#include "io/coroutine.h"
#include "protocol/terms.h"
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

    // Ends when the put is to ask again, which for the first of a step is at once. Its
    // refusal was as of `asked_at`, or later.
    [[nodiscard]] io::Signal<bool> Wait(Instant deadline, LogIndex asked_at);

   private:
    TurnedAway& all_;
    const std::string& stream_;
    Step step_;
  };

  // Finds out when a rank of the stream was last taken over.
  using Look = std::function<void(const std::string& stream, std::function<void(LogIndex)> tell)>;

  TurnedAway(io::Loop& loop, Look look) : loop_(loop), look_(std::move(look)) {}

  void Wake(const std::string& stream, Step step);

 private:
  struct Line {
    const Place* asker = nullptr;
    LogIndex asked_at = core::kWhenApplied;  // The sleepers' earliest.
    std::vector<std::function<void(bool)>> sleepers{};
    std::unique_ptr<io::Lifetime> timer = std::make_unique<io::Lifetime>();
  };

  void WatchRanks(const std::string& stream, Step step, const Line& line);

  io::Loop& loop_;
  Look look_;
  std::map<std::pair<std::string, Step>, Line> lines_;
};

}  // namespace sluice::client

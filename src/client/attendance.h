// Which of a session's writers are not late, because they are putting or are kept waiting by the
// cluster. Each ping tells the leader, which starts their fill timeouts again.
//
// A writer that has been in a put since the last ping is not late for that step or for later ones.
// While a put is held up, neither are the session's writers of other streams, from the step that
// each put last. A rank that has passed over a step stays late for it.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "io/loop.h"
#include "protocol/terms.h"

namespace sluice::client {

class Attendance {
  struct Writer {
    std::string stream;
    Step last = 0;
    std::optional<Step> lowest{};  // Since the last ping.
    bool removed = false;
  };
  struct Running {
    std::shared_ptr<Writer> writer;  // Null if it has no lease.
    Step step = 0;
    Instant since;
    bool refused = false;
  };

 public:
  // Lasts as long as a put does, or a wait for room.
  class Call {
   public:
    Call(Attendance& attendance, Token writer, Step step);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // It counts as held up, however short its timeout is.
    void NoteRefused() { place_->refused = true; }

   private:
    Attendance& attendance_;
    std::list<Running>::iterator place_;
  };

  explicit Attendance(io::Loop& loop) : loop_(loop) {}

  void Add(Token writer, const std::string& stream);
  void Remove(Token writer);
  // Each writer with the first step that it is not late for.
  [[nodiscard]] std::vector<std::pair<Token, Step>> Take();

 private:
  [[nodiscard]] std::shared_ptr<Writer> Find(Token writer) const;
  void Note(const Running& call);

  io::Loop& loop_;
  std::map<Token, std::shared_ptr<Writer>> writers_;
  std::list<Running> running_;
  std::set<std::string> held_up_;  // Streams, since the last ping.
};

}  // namespace sluice::client

// Which of a session's writers are not late, because they are putting or are kept waiting by the
// cluster. Each ping tells the leader.
//
// A writer that has been in a put since the last ping starts its fill timeout again, for that step
// and later ones. While a put is held up, the clocks of the session's writers of other streams
// stand still, from the step that each put last. A rank that has passed over a step stays late for
// it. A pause between a refusal and the next try counts as held up too. But a put that does
// not block excuses nobody once its program has neither waited nor polled for a fill timeout.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "io/loop.h"
#include "wire/client_messages.h"

namespace sluice::client {

class Attendance {
  struct Writer {
    std::string stream;
    Step last = 0;
    std::optional<Step> lowest{};         // Since the last ping.
    std::function<bool()> is_awaited{};   // By its program, in any call.
    std::optional<Instant> refused_at{};  // If its last put ended for lack of room.
  };
  struct Running {
    std::shared_ptr<Writer> writer;  // Null if it has no lease.
    Step step = 0;
    Instant since;
    bool refused = false;
    bool saved = false;
  };
  // A put began or ceased to hold the session up.
  struct Edge {
    Instant at;
    bool begins = false;
    std::shared_ptr<const Writer> writer;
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
    void NoteSaved() { place_->saved = true; }

   private:
    Attendance& attendance_;
    std::list<Running>::iterator place_;
  };

  explicit Attendance(io::Loop& loop) : loop_(loop) {}

  void Add(Token writer, const std::string& stream, std::function<bool()> is_awaited);
  void Remove(Token writer);
  // The writer has added to a draft, which counts as a put.
  void NoteAdded(Token writer, Step step) { Note({Find(writer), step, loop_.Now()}); }
  void NoteProgramWaits() { program_waits_.store(true, std::memory_order_relaxed); }
  [[nodiscard]] wire::Ping TakePing(SessionId session);

 private:
  [[nodiscard]] std::shared_ptr<Writer> Find(Token writer) const;
  // True if the call is held up.
  bool Note(const Running& call);
  // By stream: when a put was refused that may yet be tried again.
  [[nodiscard]] std::map<std::string_view, Instant> Pauses() const;
  [[nodiscard]] std::vector<wire::HoldUp> TakeHoldUps();

  io::Loop& loop_;
  std::map<Token, std::shared_ptr<Writer>> writers_;
  std::list<Running> running_;
  std::vector<Edge> edges_;                  // Since the last ping.
  bool blocked_ = false;                     // The program has waited for one of those puts,
  std::atomic<bool> program_waits_ = false;  // or for any call.
  std::optional<Instant> blocked_at_;        // The last pings that found so.
  std::optional<Instant> attended_at_;
};

}  // namespace sluice::client

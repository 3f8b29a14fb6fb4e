// Where large reads wait for a node's link, and for its core while puts need that.
//
// Replies that are given to TCP all at once queue for the network card, and the acknowledgements of
// puts and all control messages queue behind them. No reader's host can keep that queue short,
// since there may be any number of them. So the reads wait here, before their replies are made,
// and the card has just enough to stay busy. See journal/puts-first.md.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "io/loop.h"
#include "store/pace.h"
#include "store/precedence.h"

namespace sluice::port {

// One for each data thread and card.
class Outlet {
 public:
  // A smaller read is answered at once.
  static constexpr std::uint64_t kLeastBytes = wire::kLargeReplyBytes;

  struct Read {
    std::weak_ptr<const void> alive;  // Once it expires, the read is abandoned.
    io::Task serve;
    std::uint64_t reply_bytes = 0;
    std::uint64_t heap_bytes = 0;
    Instant asked_at{};  // Set by Add.
  };

  Outlet(io::Loop& loop, const store::Precedence& precedence, store::Pace& pace)
      : loop_(loop), precedence_(precedence), pace_(pace) {}

  [[nodiscard]] bool MustWait();
  [[nodiscard]] bool BesidePuts() const;
  // Repair's reads take every other turn, however many of the others wait.
  void Add(Read read, bool for_repair);

  // The channel has been given a reply.
  void NoteSent(const std::shared_ptr<const io::Channel>& channel, std::uint64_t bytes);
  void NoteReport(const wire::WayBack& report) {
    pace_.NoteReport(report, PutsGoFirst(), loop_.Now());
  }
  // This thread has taken a put's fragment.
  void NoteStored(std::uint64_t bytes) { stored_bytes_ += bytes; }

 private:
  struct Sender {
    std::weak_ptr<const io::Channel> channel;
    const io::Channel* key = nullptr;
    Instant sent_at;
  };

  [[nodiscard]] bool empty() const { return lines_[0].empty() && lines_[1].empty(); }
  [[nodiscard]] std::deque<Read>& NextLine();
  [[nodiscard]] bool LinkHasRoom();
  // How long the pace holds the next read back.
  [[nodiscard]] Duration UntilItsTurn();
  [[nodiscard]] bool PutsGoFirst() const;
  [[nodiscard]] std::uint64_t TakeBytesForTurn();
  void Measure();
  void Adapt();
  void ServeLater();
  void Serve();

  io::Loop& loop_;
  const store::Precedence& precedence_;
  store::Pace& pace_;
  std::optional<Instant> turn_;            // Booked for the next read.
  std::array<std::deque<Read>, 2> lines_;  // The second is repair's.
  std::size_t next_line_ = 0;
  std::uint64_t heap_bytes_ = 0;
  bool due_ = false;

  std::vector<Sender> senders_;
  std::uint64_t queued_bytes_ = 0;  // As last measured, and all that was sent since.
  std::uint64_t bound_bytes_ = 256 * kKiB;
  bool was_full_ = false;  // Reads have waited for the link since the last Adapt,
  Instant adapted_at_;
  std::uint64_t sent_bytes_ = 0;    // and so much was sent.
  std::uint64_t stored_bytes_ = 0;  // Since the last Serve.
  io::Lifetime lifetime_;
};

}  // namespace sluice::port

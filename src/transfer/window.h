// Bounds the bytes that all transfers have in flight, and gives room to the oldest first.
//
// The bound follows the delay that requests meet. A machine's hundred ranks all put at the same
// moment, each on ten connections, and TCP lets each connection burst: with a fixed bound the links
// overflow, and the step waits for retransmission timeouts. When even one fragment at a time is too
// many, the nodes are crowded, and puts let them set the pace: see turns.h.
#pragma once

#include <map>

#include "io/loop.h"
#include "transfer/transfer.h"

namespace sluice::transfer {

class Job;

class Window {
 public:
  // Room in the window, until destroyed.
  class Share {
   public:
    Share() = default;
    Share(Share&& other) noexcept { *this = std::move(other); }
    Share& operator=(Share&& other) noexcept;
    ~Share();

    // For a read: the queues that its reply met. Those that its request met are the writers'
    // doing. One way may take half of what a round trip may.
    void Met(Duration queued) { queued_ = 2 * queued; }

   private:
    friend Window;
    Share(Window& window, std::uint64_t bytes, bool paced)
        : window_(&window), bytes_(bytes), paced_(paced), taken_at_(window.loop_.Now()) {}

    Window* window_ = nullptr;
    std::uint64_t bytes_ = 0;
    bool paced_ = false;
    Instant taken_at_;
    std::optional<Duration> queued_;
  };

  explicit Window(io::Loop& loop);

  [[nodiscard]] std::uint64_t limit_bytes() const { return limit_bytes_; }

  // For a job's Step. Never refuses, so the last step before the window shuts may overshoot it.
  [[nodiscard]] Share Take(std::uint64_t bytes) { return Admit(bytes, false); }
  // For what a node paces. It counts only against the bound on memory.
  [[nodiscard]] Share TakePaced(std::uint64_t bytes) { return Admit(bytes, true); }
  // For a Step that works on bytes without sending them.
  void Spend(std::uint64_t bytes) { spent_bytes_ += bytes; }

  // Whether stripes should await their turns. It lasts until many in a row have had them at once.
  [[nodiscard]] bool crowded() const { return crowded_for_stripes_ > 0; }
  void NoteStripeQueued() { --crowded_for_stripes_; }
  void NoteTurnAwaited(Duration waited);

 private:
  friend Job;

  [[nodiscard]] bool HasWork() const;
  [[nodiscard]] Share Admit(std::uint64_t bytes, bool paced);
  void Return(const Share& share);
  [[nodiscard]] Duration Queued(Duration round_trip);
  void Adapt(std::uint64_t bytes, Duration queued);
  void Rest(std::uint64_t bytes, Duration held_for);
  void Schedule();
  void Work();

  io::Loop& loop_;
  std::map<std::uint64_t, Job*> awake_;  // By ticket.
  std::uint64_t next_ticket_ = 0;
  std::uint64_t demand_bytes_ = 0;
  std::uint64_t limit_bytes_;
  std::optional<Duration> quickest_;
  bool resting_ = false;
  std::uint64_t in_flight_bytes_ = 0;
  std::uint64_t small_requests_ = 0;  // among those bytes
  std::uint64_t paced_bytes_ = 0;
  std::uint32_t crowded_for_stripes_ = 0;
  std::uint64_t spent_bytes_ = 0;
  bool scheduled_ = false;
  io::Lifetime lifetime_;
};

// A transfer that works in small steps, while it is awake and the window has room. It starts awake.
class Job : public Transfer {
 public:
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() override {
    Sleep();
    window_.demand_bytes_ -= bytes_;
  }

 protected:
  explicit Job(Window& window) : window_(window), ticket_(window.next_ticket_++) { Wake(); }

  // Says how much the whole job reads. Call it once at most.
  void Demand(std::uint64_t bytes) { window_.demand_bytes_ += bytes_ = bytes; }

  void Wake();
  void Sleep();

  // The caller's code runs in a task of its own, where it is free to destroy anything.
  template <class T>
  void Report(DataPath::Done<T> done, std::type_identity_t<Result<T>> result) {
    Sleep();
    window_.loop_.Post(
        lifetime_.Guard([done = std::move(done), result = std::move(result)]() mutable {
          done(std::move(result));
        }));
  }

 private:
  friend Window;

  // Starts about one fragment's worth of work, or up to a window of small reads, or goes to sleep.
  virtual void Step() = 0;

  Window& window_;
  std::uint64_t ticket_;
  std::uint64_t bytes_ = 0;
  io::Lifetime lifetime_;
};

}  // namespace sluice::transfer

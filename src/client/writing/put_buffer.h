// Gives a put's arrays back early, by copying them before anything is sent. See
// journal/early-puts.md.
#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "client/states/states.h"
#include "io/coroutine.h"

namespace sluice::client {

// A caller shares it with the loop, for one put and its repeats.
class PutBuffer {
 public:
  struct Means {
    io::Loop& loop;
    const transfer::DataPath& path;
    transfer::Packing packing;
  };

  // `on_copied` is called on the loop, as soon as the arrays are free.
  explicit PutBuffer(std::uint64_t bytes, std::function<void()> on_copied = {})
      : bytes_(bytes), on_copied_(std::move(on_copied)) {}

  // Whether the arrays are free before the put ends. These three are for any thread.
  [[nodiscard]] const std::atomic<bool>& copied() const { return copied_; }
  // The caller has nothing else to do, so the copying may take its cores.
  void NoteAwaited();
  void NoteEndSeen() { end_seen_ = true; }

  [[nodiscard]] bool filled() const { return filled_.has_value(); }
  // Copies the contents of `call`, which have been checked, as far as they fit.
  io::Coroutine<Status> Fill(Means means, transfer::Errand& errand, PutCall call);
  // Makes a call with the same arguments put what this was filled with.
  void StandIn(PutCall& call) const;
  // Fails if what has been read through the copy must not be committed.
  [[nodiscard]] Status TakeFlaws() const;
  void NoteFailed(bool may_succeed) { awaits_retry_ = may_succeed; }
  // Fails if its put is yet to be retried, and `call` has other values for the same boxes.
  [[nodiscard]] Status CheckRepeatedBy(const PutCall& call) const;
  // Frees the memory, once the put has succeeded.
  void Empty() { filled_.reset(); }
  [[nodiscard]] bool emptied() const { return copied_ && !filled_; }
  // The put's step, if this has its only copy and the caller has not been told how the put ended.
  [[nodiscard]] std::optional<Step> UnseenStep() const;

 private:
  std::uint64_t bytes_;
  std::function<void()> on_copied_;
  std::atomic<bool> copied_ = false;
  std::atomic<bool> end_seen_ = false;
  std::atomic<std::size_t> threads_ = 1;
  bool awaits_retry_ = false;
  std::optional<PutCall> filled_;
  PastPut::Contents uncopied_;  // The caller's, if some did not fit.
};

// A model may have changed its arrays since a buffered put that failed, so to make the call again
// would give the step a later one's values. For a call that has its contents.
[[nodiscard]] Status CheckBuffers(const WriterState& writer, const PutCall& call);

}  // namespace sluice::client

// What the public classes point to: states that live on the loop, and calls in progress there.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "client/driver.h"
#include "client/worker_names.h"
#include "client/writing/put_buffer.h"

namespace sluice::client {

// Owns a state that lives on the loop, and tells the session when its last user has gone.
template <class State>
struct Handle {
  Handle(std::shared_ptr<Driver> driver, std::shared_ptr<State> state)
      : driver(std::move(driver)), state(std::move(state)) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() {
    if (!settled) driver->Tell([state = state](Session& session) { session.Abandon(*state); });
  }

  std::shared_ptr<Driver> driver;
  std::shared_ptr<State> state;
  std::atomic<bool> settled = false;  // Known to need no goodbye, which saves waking a thread.
};

struct ReaderHandle {
  ReaderHandle(std::shared_ptr<Driver> driver, std::shared_ptr<ReaderState> state)
      : driver(std::move(driver)), state(std::move(state)) {}

  std::shared_ptr<Driver> driver;
  std::shared_ptr<ReaderState> state;
  std::shared_ptr<const NamedWorker> worker;
};
struct StepHandle : Handle<StepState> {
  using Handle::Handle;
};
struct WriterHandle : Handle<WriterState> {
  using Handle::Handle;

  // Steps are usually declared alike, and comparing is cheaper than checking and hashing.
  // `edition` is as in PutOptions.
  Result<std::shared_ptr<const Schema>> SchemaOf(const Declaration& declaration,
                                                 std::uint64_t edition = 0) {
    const std::lock_guard lock(mutex);
    if (edition != 0 && edition == last_edition) return last_schema;
    if (!last_schema || last_schema->declaration() != declaration) {
      Result<std::shared_ptr<const Schema>> schema = Schema::Of(declaration);
      if (!schema) return schema;
      last_schema = *std::move(schema);
    }
    last_edition = edition;
    return last_schema;
  }

  std::mutex mutex;
  std::shared_ptr<const Schema> last_schema;
  std::uint64_t last_edition = 0;
  std::atomic<std::uint64_t> lingering_bytes = 0;  // Since its last put that did not linger.
};

// What the session returns for a call's T, and the handle that then owns it.
template <class T>
struct Yield {
  using Raw = void;
};
template <>
struct Yield<OpenStep> {
  using Raw = Session::StepPtr;
  using Handle = StepHandle;
};
template <>
struct Yield<Writer> {
  using Raw = Session::WriterPtr;
  using Handle = WriterHandle;
};

template <class T>
class Call {
 public:
  using Raw = typename Yield<T>::Raw;
  struct Hooks {
    // For a call that opens something. Runs on the loop if the caller never sees the result.
    std::function<void(Session&, const Result<Raw>&)> undo{};
    // Runs on the caller's thread as it takes an error.
    std::function<void(Driver&, const Error&)> on_error{};
    // For a put with a buffer, and to make that again.
    std::shared_ptr<PutBuffer> buffer{};
    std::function<Status(Timeout)> repeat{};
    // For an open that does not block. Both run on the caller's thread.
    std::function<void()> on_wait{};
    std::function<bool()> ends_if_awaited{};
    std::shared_ptr<UnsavedPuts::Notice> notice{};  // For a put that does not block.
  };

  template <class Owner, class Make>
  static Pending<T> Start(const std::shared_ptr<Owner>& owner, Mode mode, Timeout timeout,
                          Make make, Hooks hooks = {}) {
    return Start(owner, owner->driver, mode, timeout, std::move(make), std::move(hooks));
  }
  template <class Make>
  static Pending<T> Start(std::shared_ptr<const void> owner, const std::shared_ptr<Driver>& driver,
                          Mode mode, Timeout timeout, Make make, Hooks hooks) {
    // Nothing may throw once the call has begun, since it uses the caller's memory.
    auto call = std::make_unique<Call>(std::move(owner), driver, std::move(hooks));
    call->slot_ = driver->Start<Raw>(mode, timeout, std::move(make));
    return Pending<T>(std::move(call));
  }

  // The same for a call that `join()` may make part of a group. That gives its slot, or null.
  template <class Owner, class Join>
  static std::optional<Pending<T>> Adopt(const std::shared_ptr<Owner>& owner, Join join,
                                         Hooks hooks) {
    auto call = std::make_unique<Call>(owner, owner->driver, std::move(hooks));
    call->slot_ = join();
    if (!call->slot_) return std::nullopt;
    return Pending<T>(std::move(call));
  }

  Call(std::shared_ptr<const void> owner, std::shared_ptr<Driver> driver, Hooks hooks)
      : owner_(std::move(owner)), driver_(std::move(driver)), hooks_(std::move(hooks)) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() {
    if (!slot_) return;
    driver_->Cancel(slot_);
    if (hooks_.undo && !published_) Retract();
  }

  // Unlike Done, it is no sign that the program waits.
  static bool HasEnded(const Pending<T>& pending) { return pending.call_->slot_->done; }
  bool Done() {
    NotePolled();
    return driver_->Done(*slot_) || (hooks_.ends_if_awaited && hooks_.ends_if_awaited());
  }
  Result<T> Wait() {
    const bool interrupted = !AwaitEnd();
    if constexpr (std::is_void_v<T>) {
      return retried_ ? Status() : Show();
    } else {
      // A program that is interrupted may never look at the result, as when a Python exception is
      // on its way. So an interrupt wins even over a result that has just come.
      std::call_once(publishing_,
                     [&] { published_ = Publish(interrupted || driver_->Interrupted()); });
      return *published_;
    }
  }

  Status WaitCopied() requires std::is_void_v<T> {
    if (!hooks_.buffer) return Wait();
    hooks_.buffer->NoteAwaited();
    const std::atomic<bool>& copied = hooks_.buffer->copied();
    const Waiter waiter(hooks_.notice.get());
    return driver_->Wait(slot_, copied) && copied ? Status() : Show();
  }
  Status Retry(Timeout timeout) requires std::is_void_v<T> {
    const bool interrupted = !AwaitEnd();
    if (Status first = Show(); interrupted || first) return first;
    if (!hooks_.buffer || !hooks_.buffer->copied()) {
      return Fail(Code::kInvalidArgument,
                  "this call has no whole copy of its arrays to retry from, so start it anew: {}",
                  slot_->result.error().message);
    }
    return hooks_.repeat(timeout).map([this] { retried_ = true; });
  }

 private:
  // For as long as the program waits for a put that does not block.
  class Waiter {
   public:
    explicit Waiter(UnsavedPuts::Notice* notice) : notice_(notice) { Count(1); }
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter() { Count(-1); }

   private:
    void Count(int more) const {
      for (auto* each = notice_; each != nullptr; each = each->of_bundle.get())
        each->waiters += more;
    }

    UnsavedPuts::Notice* notice_;
  };

  void NotePolled() {
    for (auto* each = hooks_.notice.get(); each != nullptr; each = each->of_bundle.get())
      each->polled.store(true, std::memory_order_relaxed);
  }
  // False if interrupted.
  bool AwaitEnd() {
    const Waiter waiter(slot_->done ? nullptr : hooks_.notice.get());
    if (hooks_.buffer) hooks_.buffer->NoteAwaited();
    if (hooks_.on_wait) hooks_.on_wait();
    const bool ended = driver_->Wait(slot_);
    if (hooks_.buffer) hooks_.buffer->NoteEndSeen();
    return ended;
  }
  Status Show() requires std::is_void_v<T> {
    if (!slot_->result && hooks_.on_error) hooks_.on_error(*driver_, slot_->result.error());
    return slot_->result;
  }
  Result<T> Publish(bool interrupted) requires(!std::is_void_v<T>) {
    if (interrupted) {
      Retract();
      return Driver::Cancelled();
    }
    Result<T> result = slot_->result.map([this](const Raw& raw) {
      return T(std::make_shared<typename Yield<T>::Handle>(driver_, raw));
    });
    if (!result && hooks_.on_error) hooks_.on_error(*driver_, result.error());
    return result;
  }

  void Retract() {
    driver_->Tell([undo = std::exchange(hooks_.undo, nullptr), slot = slot_](Session& session) {
      undo(session, slot->result);
    });
  }

  std::shared_ptr<const void> owner_;
  std::shared_ptr<Driver> driver_;
  std::shared_ptr<Driver::Outcome<Raw>> slot_;
  Hooks hooks_;
  std::atomic<bool> retried_ = false;  // With success.
  std::once_flag publishing_;
  std::optional<Result<T>> published_;
};

}  // namespace sluice::client

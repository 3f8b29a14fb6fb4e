// What the public classes point to: states that live on the loop, and calls in progress there.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "client/driver.h"

namespace sluice::client {

// Owns a state that lives on the loop, and tells the session when its last user has gone.
template <class State>
struct Handle {
  Handle(std::shared_ptr<Driver> driver, std::shared_ptr<State> state)
      : driver(std::move(driver)), state(std::move(state)) {}
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle() {
    if constexpr (!std::is_same_v<State, ReaderState>) {
      if (!settled) driver->Tell([state = state](Session& session) { session.Abandon(*state); });
    }
  }

  std::shared_ptr<Driver> driver;
  std::shared_ptr<State> state;
  std::atomic<bool> settled = false;  // Known to need no goodbye, which saves waking a thread.
};

struct ReaderHandle : Handle<ReaderState> {
  using Handle::Handle;
};
struct StepHandle : Handle<StepState> {
  using Handle::Handle;
};
struct WriterHandle : Handle<WriterState> {
  using Handle::Handle;

  // Steps are usually declared alike, and comparing is cheaper than checking and hashing.
  Result<std::shared_ptr<const Schema>> SchemaOf(const Declaration& declaration) {
    const std::lock_guard lock(mutex);
    if (last_schema && last_schema->declaration() == declaration) return last_schema;
    return Schema::Of(declaration).map([this](auto schema) { return last_schema = schema; });
  }

  std::mutex mutex;
  std::shared_ptr<const Schema> last_schema;
};

// What the session returns for a call's T, the handle that then owns it, and what must be undone if
// the caller never takes it.
template <class T>
struct Yield {
  using Raw = void;
  using Handle = void;
};
template <>
struct Yield<OpenStep> {
  using Raw = Session::StepPtr;
  using Handle = StepHandle;
  static void Undo(Session& session, StepState& step) { session.UndoOpen(step); }
};
template <>
struct Yield<Writer> {
  using Raw = Session::WriterPtr;
  using Handle = WriterHandle;
  static void Undo(Session& session, WriterState& writer) { session.Abandon(writer); }
};

template <class T>
class Call {
 public:
  using Raw = typename Yield<T>::Raw;

  template <class Owner, class Make>
  static Pending<T> Start(const std::shared_ptr<Owner>& owner, Mode mode, Timeout timeout,
                          Make make) {
    return Start(owner, owner->driver, mode, timeout, std::move(make));
  }
  template <class Make>
  static Pending<T> Start(std::shared_ptr<const void> owner, const std::shared_ptr<Driver>& driver,
                          Mode mode, Timeout timeout, Make make) {
    auto slot = driver->Start<Raw>(mode, timeout, std::move(make));
    return Pending<T>(std::make_unique<Call>(std::move(owner), driver, std::move(slot)));
  }

  Call(std::shared_ptr<const void> owner, std::shared_ptr<Driver> driver,
       std::shared_ptr<Driver::Outcome<Raw>> slot)
      : owner_(std::move(owner)), driver_(std::move(driver)), slot_(std::move(slot)) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() {
    driver_->Cancel(slot_);
    if constexpr (!std::is_void_v<T>) {
      if (handle_ || !slot_->result) return;
      driver_->Tell([raw = *slot_->result](Session& session) { Yield<T>::Undo(session, *raw); });
    }
  }

  bool Done() { return driver_->Done(*slot_); }
  Result<T> Wait() {
    driver_->Wait(slot_);
    return Publish();
  }

 private:
  using Handle = typename Yield<T>::Handle;

  Result<T> Publish() {
    if constexpr (std::is_void_v<T>) {
      return slot_->result;
    } else {
      return slot_->result.map([this](const Raw& raw) {
        std::call_once(published_, [&] { handle_ = std::make_shared<Handle>(driver_, raw); });
        return T(handle_);
      });
    }
  }

  std::shared_ptr<const void> owner_;
  std::shared_ptr<Driver> driver_;
  std::shared_ptr<Driver::Outcome<Raw>> slot_;
  std::once_flag published_;
  std::shared_ptr<Handle> handle_;
};

}  // namespace sluice::client

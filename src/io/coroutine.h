// Coroutines for logic that waits, on one loop. Destroying one cancels it, and everything that
// it was waiting for, through the destructors of its locals.
//
// Keep the operand of a co_await simple, a name or a call on names: GCC 12 destroys braced
// temporaries in such an expression twice.
#pragma once

#include <coroutine>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "io/loop.h"
#include "io/shortage.h"

namespace sluice::io {

// NOLINTBEGIN(readability-identifier-naming, readability-convert-member-functions-to-static): the
// language prescribes these names and forms.

// Turns a callback into something to co_await. Only the callback's first call counts, and none
// after the signal is gone.
template <class T>
class Signal {
 public:
  [[nodiscard]] auto Setter() const {
    return [weak = std::weak_ptr(shared_)](T value) {
      const std::shared_ptr<Shared> shared = weak.lock();
      if (!shared || shared->value) return;
      shared->value.emplace(std::move(value));
      if (shared->waiter) shared->waiter.resume();
    };
  }

  [[nodiscard]] bool await_ready() const { return shared_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) { shared_->waiter = waiter; }
  T await_resume() { return std::move(*shared_->value); }

 private:
  struct Shared {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

// Does nothing until it is awaited or started.
template <class T>
class [[nodiscard]] Coroutine {
 public:
  struct promise_type {
    struct Finish : std::suspend_always {
      void await_suspend(std::coroutine_handle<promise_type> self) const noexcept {
        if (!self.promise().value) return;
        // The callback may destroy the coroutine, so nothing may be left in its frame.
        const std::function<void(T)> callback = std::move(self.promise().done);
        Survive([&] {
          T result = std::move(*self.promise().value);
          callback(std::move(result));
        });
      }
    };

    Coroutine get_return_object() { return Coroutine(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    Finish final_suspend() noexcept { return {}; }
    void return_value(T result) { value.emplace(std::move(result)); }
    // Where a shortage is survived, the coroutine never ends. Anything else ends the process.
    void unhandled_exception() noexcept {
      Survive([] { throw; });
    }

    std::optional<T> value;
    std::function<void(T)> done;
  };

  Coroutine(Coroutine&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Coroutine& operator=(Coroutine&&) = delete;
  ~Coroutine() {
    if (handle_) handle_.destroy();
  }

  // `done` may be called before this returns, and may destroy this object.
  void Start(std::function<void(T)> done) {
    handle_.promise().done = std::move(done);
    handle_.resume();
  }

  [[nodiscard]] bool await_ready() const { return false; }
  bool await_suspend(std::coroutine_handle<> waiter) {
    Start([this](T result) {
      result_.emplace(std::move(result));
      if (waiter_) waiter_.resume();
    });
    if (!result_) waiter_ = waiter;
    return !result_;
  }
  T await_resume() { return std::move(*result_); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Coroutine(Handle handle) : handle_(handle) {}

  Handle handle_;
  std::optional<T> result_;
  std::coroutine_handle<> waiter_;
};

// NOLINTEND(readability-identifier-naming, readability-convert-member-functions-to-static)

[[nodiscard]] inline Signal<bool> Sleep(Loop& loop, Duration delay) {
  Signal<bool> woken;
  loop.After(delay, [wake = woken.Setter()] { wake(true); });
  return woken;
}

// `timeout` from `now`, for any timeout: for ever is a century.
[[nodiscard]] inline Instant DeadlineAfter(Instant now, Timeout timeout) {
  return now + std::clamp<Timeout>(timeout, Timeout::zero(), std::chrono::hours(24 * 36'500));
}

}  // namespace sluice::io

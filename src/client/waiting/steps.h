// The form of a call on a client's loop.
#pragma once

#include "base/basics.h"
#include "io/coroutine.h"

namespace sluice::client {

template <class T>
using Steps = io::Coroutine<Result<T>>;

template <class T>
Steps<void> WithoutValue(Steps<T> steps) {
  const Result<T> result = co_await steps;
  co_return result.map([](const T&) {});
}

}  // namespace sluice::client

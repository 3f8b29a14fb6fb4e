#pragma once

#include <pthread.h>

namespace sluice::io {

// While it lives, pthread_cancel does not end its thread. That would leave a client half changed.
class Uncancellable {
 public:
  Uncancellable() { ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &callers_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { ::pthread_setcancelstate(callers_, nullptr); }

 private:
  int callers_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace sluice::io

#include "archive/part.h"

#include <utility>

#include "launch/readiness.h"

namespace sluice::archive {

Status AwaitParts(Timeout patience, const std::function<Status()>& attempt,
                  const std::function<std::uint64_t()>& progress) {
  for (std::uint64_t before = progress();;) {
    Status status = launch::Retry(patience, attempt);
    if (status || !IsRetryable(status.error().code)) return status;
    if (const std::uint64_t now = progress(); std::exchange(before, now) == now) return status;
  }
}

}  // namespace sluice::archive

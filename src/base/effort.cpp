#include "base/effort.h"

#include <utility>

namespace sluice {
namespace {

thread_local Effort* current = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

Effort::Effort(std::uint64_t most_units, const std::atomic<bool>* stop)
    : units_left_(most_units), stop_(stop), outer_(std::exchange(current, this)) {}

Effort::~Effort() { current = outer_; }

void Exert(std::uint64_t units) {
  Effort* const effort = current;
  if (effort == nullptr) return;
  if (units > effort->units_left_ || (effort->stop_ != nullptr && *effort->stop_)) {
    throw Effort::Stopped{};  // NOLINT(*-exception-baseclass)
  }
  effort->units_left_ -= units;
}

}  // namespace sluice

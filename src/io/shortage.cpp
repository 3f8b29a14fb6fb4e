#include "io/shortage.h"

#include <utility>

namespace sluice::io {
namespace {

thread_local Shortage* own = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace

Shortage::Scope::Scope(Shortage* shortage) : outer_(std::exchange(own, shortage)) {}
Shortage::Scope::~Scope() { own = outer_; }

Shortage* Shortage::OfThisThread() { return own; }

bool Shortage::HasStruckThisThread() { return own != nullptr && own->struck(); }

void Shortage::Strike() {
  if (own == nullptr) throw;
  own->struck_ = true;
}

}  // namespace sluice::io

#pragma once

#include <cfenv>

namespace sluice {

// While it lives, its thread has no traps and the usual rounding. A model may have chosen others.
class PlainArithmetic {
 public:
  PlainArithmetic() {
    std::fegetenv(&callers_);
    std::fesetenv(FE_DFL_ENV);
  }
  PlainArithmetic(const PlainArithmetic&) = delete;
  PlainArithmetic& operator=(const PlainArithmetic&) = delete;
  ~PlainArithmetic() { std::fesetenv(&callers_); }

 private:
  std::fenv_t callers_{};
};

}  // namespace sluice

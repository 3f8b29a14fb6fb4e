// What a reader has at hand may be of a step that has since gone. To ask at every call would cost a
// round trip for each line of a field, so an answer holds for a moment.
#pragma once

#include <chrono>

namespace sluice::netcdf {

class Trust {
 public:
  void Renew() { until_ = Clock::now() + kMoment; }

  // `is_there` is asked only once the moment has passed.
  template <class Ask>
  [[nodiscard]] bool Holds(Ask is_there) {
    if (Clock::now() < until_) return true;
    if (!is_there()) return false;
    Renew();
    return true;
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kMoment{10};

  Clock::time_point until_;
};

}  // namespace sluice::netcdf

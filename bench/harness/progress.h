// A line on a terminal that shows how far a run has got.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string>

#include "harness/board.h"

namespace sluice::bench {

// Shows nothing if standard error is not a terminal, and leaves nothing behind.
class Progress {
 public:
  explicit Progress(std::uint32_t steps) : steps_(steps) {}
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress() { Draw(""); }

  void Show(const Board& board) const {
    if (board.Get(kReady) == 0) return Draw("  starting the ranks");
    constexpr std::uint64_t kWidth = 24;
    const std::uint32_t produced = board.Get(kProduced);
    const std::uint32_t consumed = board.Get(kConsumed);
    std::string bar(consumed * kWidth / steps_, '#');
    bar.resize(std::max(produced, consumed) * kWidth / steps_, '-');
    Draw(fmt::format("  [{:{}}] put {}, read {} of {}{}", bar, kWidth, produced, consumed, steps_,
                     board.Get(kFaulted) > 0 ? ", node fault" : ""));
  }

  void Draw(std::string_view line) const {
    if (on_terminal_) fmt::print(stderr, "\r{}\x1b[K", line);
  }

 private:
  const std::uint32_t steps_;
  const bool on_terminal_ = isatty(STDERR_FILENO) != 0;
};

}  // namespace sluice::bench

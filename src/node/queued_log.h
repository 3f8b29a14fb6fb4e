// Takes the writing of the log off the threads that serve, since its file system may hang.
#pragma once

#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include <memory>

namespace sluice::node {

// While it lives, the default logger's lines go through a thread of its own. If that falls behind,
// the oldest are dropped.
class QueuedLog {
 public:
  QueuedLog() {
    const auto& sinks = direct_->sinks();
    auto queued =
        std::make_shared<spdlog::async_logger>(direct_->name(), sinks.begin(), sinks.end(), writer_,
                                               spdlog::async_overflow_policy::overrun_oldest);
    queued->set_level(direct_->level());
    queued->flush_on(direct_->flush_level());
    spdlog::set_default_logger(std::move(queued));
  }
  QueuedLog(const QueuedLog&) = delete;
  QueuedLog& operator=(const QueuedLog&) = delete;
  // Waits for the lines that are left. No other thread may be logging.
  ~QueuedLog() { spdlog::set_default_logger(direct_); }

 private:
  static constexpr std::size_t kMostLines = 256;

  std::shared_ptr<spdlog::logger> direct_ = spdlog::default_logger();
  std::shared_ptr<spdlog::details::thread_pool> writer_ =
      std::make_shared<spdlog::details::thread_pool>(kMostLines, 1);
};

}  // namespace sluice::node

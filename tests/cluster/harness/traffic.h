// A model and its analysis that hand verified steps over in the background, while a test does harm.
#pragma once

#include <atomic>
#include <future>

#include "cluster/harness/flow.h"

namespace sluice::test {

// Neither side ever repeats a call, so any error that the client lets through ends the traffic.
class Traffic {
 public:
  Traffic(Client model, Client analysis, const FlowSpec& spec);
  ~Traffic() { stopping_ = true; }

  // Waits until a step that has not yet begun has been consumed.
  [[nodiscard]] Status AwaitProgress();
  // Closes the stream, and waits until every step that was put has been consumed.
  [[nodiscard]] Status Finish();

 private:
  Status Produce();
  Status Consume();

  Flow model_;
  Flow analysis_;
  std::atomic<bool> stopping_ = false;
  std::atomic<Step> produced_ = 0;
  std::atomic<Step> consumed_ = 0;
  std::shared_future<Status> producer_;
  std::shared_future<Status> consumer_;
};

}  // namespace sluice::test

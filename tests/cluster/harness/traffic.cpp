#include "cluster/harness/traffic.h"

#include <thread>

namespace sluice::test {
namespace {

constexpr Duration kComputeTime = 10ms;

Status ErrorSoFar(const std::shared_future<Status>& side) {
  return side.wait_for(0s) == std::future_status::ready ? side.get() : Status();
}

}  // namespace

Traffic::Traffic(Client model, Client analysis, const FlowSpec& spec)
    : model_(std::move(model), spec),
      analysis_(std::move(analysis), spec),
      producer_(std::async(std::launch::async, &Traffic::Produce, this)),
      consumer_(std::async(std::launch::async, &Traffic::Consume, this)) {}

Status Traffic::AwaitProgress() {
  const Step fresh = produced_ + 1;
  Status healthy;
  const bool settled = Eventually([&] {
    healthy = ErrorSoFar(producer_).and_then([&] { return ErrorSoFar(consumer_); });
    return !healthy || consumed_ > fresh;
  });
  return settled ? healthy : Fail(Code::kNotYet, "traffic is stuck before step {}", fresh);
}

Status Traffic::Finish() {
  stopping_ = true;
  if (!producer_.get()) return producer_.get();
  if (!consumer_.get() || consumed_ == produced_) return consumer_.get();
  return Fail(Code::kSystem, "the stream ended after {} of {} steps", consumed_.load(),
              produced_.load());
}

Status Traffic::Produce() {
  for (; !stopping_; ++produced_) {
    if (Status put = model_.Produce(produced_); !put) return put;
    std::this_thread::sleep_for(kComputeTime);
  }
  return model_.Close();
}

Status Traffic::Consume() {
  for (;; ++consumed_) {
    Status got = analysis_.Consume(consumed_);
    if (!got) return got.error().code == Code::kEndOfStream ? Status() : got;
  }
}

}  // namespace sluice::test

// Looking at steps as no consumer.
#include "boundary.h"

using namespace sluice;
using namespace sluice::c;

namespace {

const Observer& Unwrap(const sluice_observer* observer) {
  return Required(observer, "observer")->observer;
}

}  // namespace

sluice_code sluice_open_observer(const sluice_client* client, const char* stream,
                                 sluice_observer** observer) {
  return Create(observer, [&] {
    return Required(client, "client")->client.OpenObserver(Required(stream, "stream"));
  });
}

void sluice_observer_free(sluice_observer* observer) { Destroy(observer); }

sluice_code sluice_observer_steps(const sluice_observer* observer, int64_t timeout_ms,
                                  uint64_t** numbers, size_t* count) {
  return Guard([&] {
    *Required(numbers, "place for the numbers") = nullptr;
    *Required(count, "place for the count") = 0;
    return Unwrap(observer).Steps(ToTimeout(timeout_ms)).map([&](const std::vector<Step>& steps) {
      *numbers = static_cast<uint64_t*>(CopyOut(steps.data(), std::span(steps).size_bytes()));
      *count = steps.size();
    });
  });
}

sluice_code sluice_observe(const sluice_observer* observer, uint64_t number, int64_t timeout_ms,
                           sluice_step** step) {
  return Create(step, [&] { return Unwrap(observer).Open(number, ToTimeout(timeout_ms)); });
}

sluice_code sluice_observe_latest(const sluice_observer* observer, int64_t timeout_ms,
                                  sluice_step** step) {
  return Create(step, [&] { return Unwrap(observer).Latest(ToTimeout(timeout_ms)); });
}

sluice_code sluice_observe_next(const sluice_observer* observer, int64_t timeout_ms,
                                sluice_step** step) {
  return Create(step, [&] { return Unwrap(observer).Next(ToTimeout(timeout_ms)); });
}

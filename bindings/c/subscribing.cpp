// Joining a stream, leaving it, and the steps that a group has skipped.
#include <cstddef>

#include "boundary.h"

using namespace sluice;
using namespace sluice::c;

namespace {

Subscription ToSubscription(const sluice_subscription& given) {
  Subscription terms{.ranks = std::max(given.ranks, 1U),
                     .every = std::max<std::uint64_t>(given.every, 1),
                     .from_oldest = given.from_oldest};
  for (std::size_t place = 0; place < given.array_count; ++place) {
    terms.arrays.emplace_back(Required(Required(given.arrays, "list of arrays")[place], "array"));
  }
  if (given.max_lag > 0) {
    terms.max_lag = given.max_lag;
  }
  if (given.first_step != nullptr) {
    terms.first_step = *given.first_step;
  }
  return terms;
}

sluice_code GiveRanges(sluice_step_range** ranges, size_t* count, const auto& find) {
  return Guard([&] {
    *Required(ranges, "place for the ranges") = nullptr;
    *Required(count, "place for the count") = 0;
    return find().map([&](const std::vector<StepRange>& found) {
      std::vector<sluice_step_range> all;
      all.reserve(found.size());
      for (const auto& [first, last, stride] : found) {
        all.push_back({first, last, stride});
      }
      *ranges = static_cast<sluice_step_range*>(CopyOut(all.data(), std::span(all).size_bytes()));
      *count = all.size();
    });
  });
}

}  // namespace

sluice_code sluice_subscribe(const sluice_client* client, const char* stream, const char* group,
                             const sluice_subscription* terms, int64_t timeout_ms,
                             uint64_t* first_step) {
  return Guard([&] {
    return Required(client, "client")
        ->client
        .Subscribe(Required(stream, "stream"), Required(group, "group"),
                   terms != nullptr ? ToSubscription(*terms) : Subscription{},
                   ToTimeout(timeout_ms))
        .map([&](Step first) {
          if (first_step != nullptr) {
            *first_step = first;
          }
        });
  });
}

sluice_code sluice_unsubscribe(const sluice_client* client, const char* stream, const char* group,
                               int64_t timeout_ms) {
  return Guard([&] {
    return Required(client, "client")
        ->client.Unsubscribe(Required(stream, "stream"), Required(group, "group"),
                             ToTimeout(timeout_ms));
  });
}

sluice_code sluice_step_skipped(const sluice_step* step, sluice_step_range** ranges,
                                size_t* count) {
  return GiveRanges(ranges, count, [&]() -> Result<std::vector<StepRange>> {
    return Required(step, "step")->step.skipped();
  });
}

sluice_code sluice_reader_skipped(const sluice_reader* reader, int64_t timeout_ms,
                                  sluice_step_range** ranges, size_t* count) {
  return GiveRanges(ranges, count, [&] {
    return Required(reader, "reader")->reader.Skipped(ToTimeout(timeout_ms));
  });
}

sluice_code sluice_open_worker(const sluice_client* client, const char* stream, const char* group,
                               bool stand_by, int64_t timeout_ms, sluice_reader** worker) {
  return sluice_open_limited_worker(client, stream, group, stand_by, 0, 0, timeout_ms, worker);
}

sluice_code sluice_open_limited_worker(const sluice_client* client, const char* stream,
                                       const char* group, bool stand_by, int64_t time_limit_ms,
                                       uint32_t max_deliveries, int64_t timeout_ms,
                                       sluice_reader** worker) {
  return Create(worker, [&] {
    sluice::WorkerOptions options{stand_by};
    if (time_limit_ms != 0) options.time_limit = sluice::Timeout(time_limit_ms);
    if (max_deliveries != 0) options.max_deliveries = max_deliveries;
    return Required(client, "client")
        ->client.OpenWorker(Required(stream, "stream"), Required(group, "group"), options,
                            ToTimeout(timeout_ms));
  });
}

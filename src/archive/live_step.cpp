#include "archive/live_step.h"

#include <algorithm>

#include "archive/requests.h"
#include "client/archive_calls.h"
#include "geometry/box.h"
#include "launch/readiness.h"

namespace sluice::archive {
namespace {

// A step that is rewound meanwhile is waited for as one that is not declared yet.
constexpr Timeout kOpenTimeout = 2s;

}  // namespace

Status CheckLive(const Client& client, const LiveStep& live, Timeout patience) {
  return client::ArchiveCalls(client)
      .Read({live.stream, live.step}, patience)
      .and_then([&](const wire::StreamImage& image) -> Status {
        if (!image.steps.empty() && image.steps.front().fingerprint == live.fingerprint) return {};
        return Fail(Code::kRewound, "the cluster no longer has it");
      });
}

Result<OpenStep> OpenThoughInDoubt(const Observer& observer, Step step, Timeout timeout) {
  Result<OpenStep> opened = observer.Open(step, timeout);
  if (opened || opened.error().code != Code::kDataLost) return opened;
  return observer.Open(step, timeout);
}

Result<OpenStep> Observe(const Client& client, const LiveStep& live, Timeout patience) {
  const Result<Observer> observer = client.OpenObserver(live.stream);
  if (!observer) return Fail(observer.error());
  std::optional<OpenStep> opened;
  const auto open = [&] {
    return OpenThoughInDoubt(*observer, live.step, kOpenTimeout).map([&](OpenStep step) {
      opened = std::move(step);
    });
  };
  return launch::Retry(patience, [&] { return CheckLive(client, live, patience).and_then(open); })
      .and_then([&]() -> Result<OpenStep> {
        if (opened.value().fingerprint() == live.fingerprint) return opened.value();
        return Fail(Code::kRewound, "it was put anew");
      });
}

Result<std::vector<Statistics>> GetStatisticsInParts(const OpenStep& step, const ArraySpec& array,
                                                     Timeout patience) {
  if (geometry::Elements(array.shape) <= kMaxChunkElements)
    return step.GetStatistics(std::array{Region{array.name}}, patience);
  Box whole{array.shape, array.shape};
  std::ranges::fill(whole.start, 0);
  std::vector<Statistics> parts;
  for (std::vector<Box> left{whole}; !left.empty();) {
    Box& box = left.back();
    if (geometry::Elements(box.count) > kMaxChunkElements) {
      std::size_t axis = 0;
      while (box.count[axis] == 1) ++axis;
      Box first = box;
      first.count[axis] /= 2;
      box.start[axis] += first.count[axis];
      box.count[axis] -= first.count[axis];
      left.push_back(std::move(first));
      continue;
    }
    const auto held = step.GetStatistics(std::array{Region{array.name, box}}, patience);
    if (!held) return Fail(held.error());
    parts.push_back(held->front());
    left.pop_back();
  }
  return parts;
}

Result<std::set<std::size_t>> GetChunks(const OpenStep& step, const Manifest& manifest,
                                        const Batch& batch, ByteSpan buffer, Timeout patience) {
  for (const Chunk& chunk : batch) {
    const bool is_all_data =
        !manifest.HasHoles(chunk.array) &&
        geometry::Inside(chunk.box, manifest.declaration.arrays[chunk.array].shape);
    if (!is_all_data) chunk.storage->Prepare(chunk.In(buffer));
  }
  const auto get = [&](const std::vector<Target>& pieces) { return step.Get(pieces, patience); };
  return ForEachRequest(manifest, batch, buffer, get).map([&] {
    std::set<std::size_t> clashes;
    for (const Chunk& chunk : batch) {
      if (!chunk.storage->Encode(chunk.In(buffer), [&] { return WhatWasPut(manifest, chunk); })) {
        clashes.insert(chunk.array);
      }
    }
    return clashes;
  });
}

}  // namespace sluice::archive

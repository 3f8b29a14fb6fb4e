#include "cluster/harness/flow.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"

namespace sluice::test {
namespace {

constexpr std::uint64_t kValueBytes = sizeof(std::uint64_t);

std::vector<std::uint64_t> ShapeOf(const FlowSpec& spec) {
  const std::uint64_t values = spec.bytes / kValueBytes;
  if (spec.columns == 0) return {values};
  return {values / spec.columns, spec.columns};
}

Box ShareOf(const FlowSpec& spec, std::size_t axis, Rank rank, std::uint32_t ranks) {
  const std::vector<std::uint64_t> shape = ShapeOf(spec);
  Box share{std::vector<std::uint64_t>(shape.size()), shape};
  share.start[axis] = shape[axis] * rank / ranks;
  share.count[axis] = shape[axis] * (rank + 1) / ranks - share.start[axis];
  return share;
}

// Stops at the first error.
template <class Act>
Status ForEachRank(Step first, Step end, std::uint32_t ranks, Act act) {
  for (Step step = first; step < end; ++step) {
    for (Rank rank = 0; rank < ranks; ++rank) {
      if (Status done = act(step, rank); !done) return done;
    }
  }
  return {};
}

}  // namespace

Declaration FlowSpec::declaration() const {
  return {.arrays = {{kArray, DType::kUint64, ShapeOf(*this)}},
          .participants = producers,
          .consumers = {{kGroup, consumers}},
          .fill_timeout = fill_timeout,
          .queue_limit = queue_limit};
}

Slice::Slice(const FlowSpec& spec, Step step, Rank rank, std::uint32_t ranks)
    : Slice(spec, step, ShareOf(spec, ShapeOf(spec).size() - 1, rank, ranks)) {}

Slice::Slice(const FlowSpec& spec, Step step, Box box)
    : seed_(ChecksumOf(Encode(std::pair(spec.stream, std::pair(step, spec.attempt))))),
      columns_(spec.columns),
      box_(std::move(box)),
      values_(box_.count[0] * (columns_ == 0 ? 1 : box_.count[1])) {}

Slice Slice::Produced(const FlowSpec& spec, Step step, Rank producer) {
  Slice slice(spec, step, ShareOf(spec, 0, producer, spec.producers));
  for (std::size_t index = 0; index < slice.values_.size(); ++index) {
    slice.values_[index] = slice.ValueAt(index);
  }
  return slice;
}

std::vector<Source> Slice::Sources() const {
  return {{kArray, box_, DType::kUint64, values_.data()}};
}

std::vector<Target> Slice::Targets() { return {{kArray, box_, DType::kUint64, values_.data()}}; }

Status Slice::Verify() const {
  for (std::size_t index = 0; index < values_.size(); ++index) {
    if (values_[index] == ValueAt(index)) continue;
    return Fail(Code::kSystem, "value {} is {:#x}, but {:#x} was put", PositionOf(index),
                values_[index], ValueAt(index));
  }
  return {};
}

void Slice::Scribble() { std::ranges::fill(values_, 0xdead); }

std::uint64_t Slice::PositionOf(std::size_t index) const {
  if (columns_ == 0) return box_.start[0] + index;
  const std::uint64_t width = box_.count[1];
  return (box_.start[0] + index / width) * columns_ + box_.start[1] + index % width;
}

std::uint64_t Slice::ValueAt(std::size_t index) const {
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  const std::uint64_t ramp = (seed_ + PositionOf(index)) * kOdd;
  return (ramp ^ ramp >> 32U) * kOdd;  // Noise, since the tests count on raw sizes.
}

const Writer& Flow::writer(Rank producer) {
  const std::lock_guard lock(mutex_);
  if (!writers_.contains(producer)) {
    // Tests replace ranks whose writers are still open, so all are of one run.
    writers_.emplace(producer,
                     Must(client_.OpenWriter(stream(), producer, {.run = "flow"}, kPatience)));
  }
  return writers_.at(producer);
}

const Reader& Flow::reader(Rank consumer) {
  const std::lock_guard lock(mutex_);
  return readers_.try_emplace(consumer, Must(client_.OpenReader(stream(), kGroup, consumer)))
      .first->second;
}

Status Flow::Declare(Step step) const {
  return client_.Declare(stream(), step, spec_.declaration(), kPatience);
}

Status Flow::Put(Step step, Rank producer, Timeout timeout) {
  return writer(producer).Put(step, spec_.declaration(),
                              Slice::Produced(spec_, step, producer).Sources(),
                              {.timeout = timeout});
}

Status Flow::Get(const OpenStep& open, Rank consumer, Timeout timeout) const {
  Slice slice(spec_, open.step(), consumer, spec_.consumers);
  return open.Get(slice.Targets(), timeout).and_then([&] { return slice.Verify(); });
}

Status Flow::Produce(Step first, Step end) {
  return ForEachRank(first, end, spec_.producers,
                     [this](Step step, Rank producer) { return Put(step, producer); });
}

Status Flow::Read(Step first, Step end) { return GetThen(first, end, &OpenStep::Unpin); }

Status Flow::Consume(Step first, Step end) { return GetThen(first, end, &OpenStep::Release); }

Status Flow::Close() {
  return ForEachRank(0, 1, spec_.producers,
                     [this](Step, Rank producer) { return writer(producer).Close(kPatience); });
}

Status Flow::GetThen(Step first, Step end, Ending ending) {
  return ForEachRank(first, end, spec_.consumers, [&](Step step, Rank consumer) {
    return reader(consumer).Open(step, kPatience).and_then([&](const OpenStep& open) {
      return Get(open, consumer).and_then([&] { return (open.*ending)(kPatience); });
    });
  });
}

}  // namespace sluice::test

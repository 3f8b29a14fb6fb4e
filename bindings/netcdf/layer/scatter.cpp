#include "layer/scatter.h"

#include <cstring>
#include <numeric>

namespace sluice::netcdf {
namespace {

constexpr std::size_t kMostBoxes = 256;
constexpr std::size_t kLeastMeanBox = 256;  // Elements. Smaller ones are cheaper as a list.
constexpr std::size_t kMostPlans = 64;

}  // namespace

bool Scatter::Write(const Variable& variable, Slab slab, Memory<const std::byte> from) {
  const std::size_t count = slab.elements();
  ForEachRun(variable.shape, slab, [&](std::size_t first, std::size_t, std::size_t run) {
    if (!runs_.empty() && runs_.back().first + runs_.back().count == first) {
      runs_.back().count += run;
    } else {
      runs_.push_back({first, run});
    }
  });
  is_boxed_ = is_boxed_ && boxes_.size() < kMostBoxes &&
              std::ranges::all_of(slab.stride, [](std::ptrdiff_t stride) { return stride == 1; });
  if (is_boxed_) {
    boxes_.push_back(
        {{slab.start.begin(), slab.start.end()}, {slab.count.begin(), slab.count.end()}});
  }
  const std::size_t width = SizeOf(variable.dtype);
  const std::size_t offset = std::exchange(elements_, elements_ + count) * width;
  // Its size stays from record to record, so that nothing is zeroed again.
  values_.resize(std::max(values_.size(), elements_ * width));
  return Convert(from, {&values_[offset], variable.dtype}, count, variable.fill);
}

bool Scatter::HasFewBoxes() const {
  return is_boxed_ && (boxes_.size() <= 2 || elements_ >= boxes_.size() * kLeastMeanBox);
}

Result<Plan> Scatter::PlanOf(const Variable& variable, Plans& known) const {
  Digest key = DigestOf(std::as_bytes(std::span(runs_)));
  key.low += HashOf(variable.shape.size(), HasFewBoxes());
  if (const auto found = known.find(key); found != known.end()) return found->second;

  std::vector<Run> sorted = runs_;
  std::ranges::sort(sorted, {}, &Run::first);
  const bool overlaps = std::ranges::adjacent_find(sorted, [](Run one, Run next) {
                          return one.first + one.count > next.first;
                        }) != sorted.end();
  Plan plan{elements_};
  if (overlaps || !HasFewBoxes()) {
    std::vector<std::int64_t> indices(elements_);
    auto end = indices.begin();
    for (const Run& run : runs_) {
      const auto begin = std::exchange(end, end + static_cast<std::ptrdiff_t>(run.count));
      std::iota(begin, end, static_cast<std::int64_t>(run.first));
    }
    if (overlaps) {  // The last write of an element stands.
      std::vector<std::size_t> order(elements_);
      std::iota(order.begin(), order.end(), 0);
      std::ranges::sort(order, {},
                        [&](std::size_t place) { return std::pair(indices[place], place); });
      for (std::size_t i = 0; i + 1 < order.size(); ++i) {
        if (indices[order[i]] != indices[order[i + 1]]) continue;
        indices[order[i]] = IndexList::kSkip;
        --plan.elements;
      }
    }
    Result<IndexList> list =
        IndexList::Of(indices, static_cast<std::uint32_t>(variable.shape.size()));
    if (!list) return Fail(list.error());
    plan.list = std::move(*list);
  }
  if (known.size() >= kMostPlans) known.clear();
  return known[key] = plan;
}

Bytes Scatter::Runs() const {
  const ByteView bytes = std::as_bytes(std::span(runs_));
  return {bytes.begin(), bytes.end()};
}

void Scatter::FillAround(const Variable& variable, ByteView runs) {
  std::vector<Run> written(runs.size() / sizeof(Run));
  std::ranges::copy(runs, std::as_writable_bytes(std::span(written)).begin());
  std::ranges::sort(written, {}, &Run::first);
  written.push_back({variable.elements(), 0});
  values_.resize(elements_ * variable.fill.size());
  std::uint64_t end = 0;
  for (const Run& run : written) {
    if (run.first > end) {
      runs_.push_back({end, run.first - end});
      elements_ += run.first - end;
      is_boxed_ = false;
    }
    end = std::max(end, run.first + run.count);
  }
  while (values_.size() < elements_ * variable.fill.size())
    values_.insert(values_.end(), variable.fill.begin(), variable.fill.end());
}

Digest Scatter::DigestOfWhole(const Variable& variable) const {
  const std::size_t width = SizeOf(variable.dtype);
  Bytes whole(variable.bytes());
  const std::byte* from = values_.data();
  for (const Run& run : runs_) {
    std::memcpy(&whole[run.first * width], std::exchange(from, from + run.count * width),
                run.count * width);
  }
  return DigestOf(whole);
}

void Scatter::AddPieces(const Variable& variable, const Plan& plan,
                        std::vector<Source>& pieces) const {
  if (plan.list) {
    pieces.push_back(
        {variable.name, {{0}, {elements_}}, variable.dtype, values_.data(), {}, plan.list});
    return;
  }
  const std::byte* data = values_.data();
  for (const Box& box : boxes_) {
    pieces.push_back({variable.name, box, variable.dtype, data});
    data += std::accumulate(box.count.begin(), box.count.end(), SizeOf(variable.dtype),
                            std::multiplies());
  }
}

void Scatter::Clear() {
  runs_.clear();
  boxes_.clear();
  elements_ = 0;
  is_boxed_ = true;
}

}  // namespace sluice::netcdf

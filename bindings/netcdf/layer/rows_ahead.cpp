#include "layer/rows_ahead.h"

#include "geometry/box.h"
#include "transfer/memory/fresh_pages.h"

namespace sluice::netcdf {
namespace {

constexpr std::uint64_t kMostRowBytes = 128 * kMiB;
constexpr std::uint64_t kLargeCallBytes = 16 * kMiB;   // Its own get is cheaper than a copy.
constexpr std::uint64_t kLeastHiddenBytes = 2 * kMiB;  // Less is not worth waking a thread for.

Box BoxOfRow(const ArraySpec& variable, std::uint64_t row) {
  Box box = geometry::Whole(variable.shape);
  box.start[0] = row;
  box.count[0] = 1;
  return box;
}

std::uint64_t BytesOfRow(const ArraySpec& variable) {
  return geometry::Elements(BoxOfRow(variable, 0).count) * SizeOf(variable.dtype);
}

}  // namespace

void RowsAhead::Row::Plan(std::uint64_t place, const std::vector<const ArraySpec*>& variables) {
  constexpr std::uint64_t kAlignment = 64;
  number = place;
  values.clear();
  pieces.clear();
  std::uint64_t bytes = 0;
  for (const ArraySpec* const each : variables) bytes += RoundUp(BytesOfRow(*each), kAlignment);
  if (bytes > room) {
    memory = transfer::MapFreshPages(bytes);
    room = memory ? bytes : 0;
    if (!memory) return;
  }
  std::byte* data = memory.get();
  for (const ArraySpec* const each : variables) {
    values[each] = {data, BytesOfRow(*each)};
    pieces.push_back({each->name, BoxOfRow(*each, place), each->dtype, data});
    data += RoundUp(BytesOfRow(*each), kAlignment);
  }
}

Status RowsAhead::Row::Fetch(const dataset::Dataset& dataset) {
  return dataset.ReadAll(pieces).map([&] { trust.Renew(); });
}

ByteView RowsAhead::Find(const dataset::Dataset& dataset, const ArraySpec& variable, Slab slab) {
  if (slab.start[0] != current_.number) MoveTo(dataset, slab.start[0], variable);
  Use& use = uses_[&variable];
  use.elements += slab.elements();
  ++use.calls;
  const auto found = current_.values.find(&variable);
  if (found == current_.values.end()) return {};
  if (current_.trust.Holds([&] { return dataset.StillHas(current_.number); })) return found->second;
  current_.values.clear();
  return {};
}

std::vector<const ArraySpec*> RowsAhead::TakeWanted() {
  std::vector<const ArraySpec*> wanted;
  std::uint64_t total = 0;
  std::uint64_t calls = 0;
  for (const auto& [variable, use] : std::exchange(uses_, {})) {
    const std::uint64_t bytes = BytesOfRow(*variable);
    const std::uint64_t used = use.elements * SizeOf(variable->dtype);
    if (2 * used <= bytes || (use.calls == 1 && used > kLargeCallBytes) ||
        total + bytes > kMostRowBytes) {
      continue;
    }
    wanted.push_back(variable);
    total += bytes;
    calls += use.calls;
  }
  if (calls == 1) wanted.clear();
  return wanted;
}

// If a fetch fails, the program's own reads say why.
void RowsAhead::MoveTo(const dataset::Dataset& dataset, std::uint64_t row, const ArraySpec& first) {
  std::vector<const ArraySpec*> wanted = TakeWanted();
  const bool goes_on = row == current_.number + 1;
  if (fetch_.valid() && fetch_.get() && next_->number == row) {
    std::swap(current_, *next_);
  } else {
    // One that reads variable after variable has come back for another.
    if (!goes_on && std::ranges::count(wanted, &first) == 0) wanted.clear();
    current_.Plan(row, wanted);
    if (!current_.Fetch(dataset)) current_.values.clear();
  }
  std::uint64_t bytes = 0;
  for (const ArraySpec* const each : wanted) bytes += BytesOfRow(*each);
  if (bytes < kLeastHiddenBytes || !goes_on || row + 1 == dataset.rows()) return;
  next_->Plan(row + 1, wanted);
  fetch_ = std::async(std::launch::async,
                      [dataset, next = next_.get()] { return next->Fetch(dataset); });
}

}  // namespace sluice::netcdf

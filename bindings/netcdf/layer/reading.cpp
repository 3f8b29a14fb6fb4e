#include "layer/reading.h"

#include <cstring>

namespace sluice::netcdf {
namespace {

constexpr std::uint64_t kMostAheadBytes = 16 * kMiB;
constexpr std::uint64_t kAheadFactor = 64;  // Times what the program has read in one run.

// Of the slab's first element, or of its last.
std::uint64_t OffsetOf(const ArraySpec& variable, Slab slab, bool is_last) {
  std::uint64_t offset = 0;
  for (std::size_t axis = 0; axis < variable.shape.size(); ++axis) {
    offset = offset * variable.shape[axis] + slab.start[axis] +
             (is_last ? (slab.count[axis] - 1) * slab.Stride(axis) : 0);
  }
  return offset;
}

}  // namespace

Status Reading::Get(const ArraySpec& variable, Slab slab, std::byte* to) {
  const std::size_t width = SizeOf(variable.dtype);
  const bool is_of_a_row = !variable.fixed && slab.count[0] == 1;
  if (const ByteView row = is_of_a_row ? rows_.Find(dataset_, variable, slab) : ByteView();
      !row.empty()) {
    ForEachRun({variable.shape.begin() + 1, variable.shape.end()}, slab.WithoutFirstAxis(),
               [&](std::size_t at, std::size_t done, std::size_t run) {
                 std::memcpy(to + done * width, &row[at * width], run * width);
               });
    return {};
  }
  const std::uint64_t start = OffsetOf(variable, slab, false);
  const std::uint64_t end = OffsetOf(variable, slab, true) + 1;
  const bool is_run = end - start == slab.elements();
  if (std::exchange(variable_, &variable) != &variable)
    run_start_ = run_end_ = held_start_ = held_end_ = 0;
  const bool goes_on = is_run && start == run_end_ && run_end_ > run_start_;
  if (!goes_on) run_start_ = start;
  run_end_ = is_run ? end : start;

  const auto is_held = [&] { return is_run && start >= held_start_ && end <= held_end_; };
  if (is_held() && !variable.fixed &&
      !trust_.Holds([&] { return dataset_.StillHas(slab.start[0]); })) {
    held_end_ = held_start_;
  }
  if (goes_on && !is_held()) ReadAhead(variable, slab);
  if (is_held()) {
    std::memcpy(to, &held_[(start - held_start_) * width], (end - start) * width);
    return {};
  }
  Target piece{variable.name,
               {{slab.start.begin(), slab.start.end()}, {slab.count.begin(), slab.count.end()}},
               variable.dtype,
               to};
  piece.every.assign(slab.stride.begin(), slab.stride.end());
  return dataset_.Read(piece);
}

// If that fails, the program's own read will say why, unless only other elements are at fault.
void Reading::ReadAhead(const ArraySpec& variable, Slab slab) {
  const std::size_t width = SizeOf(variable.dtype);
  const std::uint64_t most =
      std::min(kMostAheadBytes / width, kAheadFactor * (run_end_ - run_start_));
  Box box{{slab.start.begin(), slab.start.end()}, Dims(variable.shape.size())};
  std::uint64_t elements = 1;
  bool is_whole = true;  // So far, from the last axis.
  for (std::size_t axis = variable.shape.size(); axis-- > 0;) {
    const std::uint64_t length = variable.shape[axis];
    box.count[axis] = 1;
    if (!is_whole || (axis == 0 && !variable.fixed)) continue;
    is_whole = elements * length <= most;
    if (is_whole) box.start[axis] = 0;
    box.count[axis] = std::min(length - box.start[axis], most / elements);
    elements *= box.count[axis];
  }
  if (elements < 4 * slab.elements()) return;  // The copy would cost more than it saves.
  held_.resize(std::max(held_.size(), elements * width));
  const bool is_read =
      dataset_.Read({variable.name, box, variable.dtype, held_.data()}).has_value();
  held_start_ = OffsetOf(variable, {box.start, box.count}, false);
  held_end_ = held_start_ + (is_read ? elements : 0);
  trust_.Renew();
}

}  // namespace sluice::netcdf

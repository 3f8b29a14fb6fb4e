#include "dataset/live_rows.h"

#include "base/text.h"
#include "client/archive_calls.h"
#include "dataset/region.h"
#include "geometry/box.h"
#include "packing/marks.h"
#include "protocol/declaration.h"

namespace sluice::dataset {

bool IsGone(const Error& error) {
  return error.code == Code::kAlreadyFreed || error.code == Code::kAborted ||
         error.code == Code::kRewound;
}

bool PlainGetServes(const ArraySpec& array, ByteView mark) {
  return mark.empty() || std::ranges::equal(mark, array.fill) ||
         (array.fill.empty() && !IsInteger(array.dtype));
}

Result<OpenStep> LiveRows::Open(Step step, std::uint64_t fingerprint) const {
  // An open waits for a step that has been rewound, as for one that is yet to come.
  constexpr Timeout kMoment = std::chrono::seconds(1);
  std::unique_lock lock(mutex_);
  if (const auto known = opened_.find(step); known != opened_.end()) return known->second;
  lock.unlock();
  const auto open = [&](Timeout timeout) {
    return client_.OpenObserver(stream_).and_then(
        [&](const Observer& observer) { return observer.Open(step, timeout); });
  };
  Result<OpenStep> opened = open(std::min(kMoment, timeout_));
  bool is_there = opened && opened->fingerprint() == fingerprint;
  if (!opened && opened.error().code != Code::kCancelled) {
    const Result<bool> has = Has(step, fingerprint);
    if (!has) return Fail(has.error());
    is_there = *has;
    if (is_there) opened = open(timeout_);
    if (opened) is_there = opened->fingerprint() == fingerprint;
  }
  if (!opened && (is_there || opened.error().code == Code::kCancelled)) return opened;
  if (!is_there) {
    return Fail(Code::kAlreadyFreed, "{} has been freed or rewound since the dataset was opened",
                core::NameOf(stream_, step));
  }
  lock.lock();
  opened_.emplace(step, *opened);
  return opened;
}

Result<bool> LiveRows::Has(Step step, std::uint64_t fingerprint) const {
  return client::ArchiveCalls(client_)
      .Read({stream_, step}, timeout_)
      .map([&](const wire::StreamImage& image) {
        return !image.steps.empty() && image.steps.front().fingerprint == fingerprint;
      });
}

Status LiveRows::Get(const OpenStep& step, const Target& piece, const ArraySpec& array,
                     ByteView mark) const {
  const bool marks_itself = mark.empty() || std::ranges::equal(mark, array.fill);
  const auto check = [&](std::span<const Target> got) -> Status {
    // An archive has then chosen the number, which only its own rows are sure to lack.
    const bool is_chosen = IsInteger(array.dtype) && packing::StoredMarks(array).empty();
    const auto holds_mark = [&](const Target& part) { return Holds(part, mark); };
    if (marks_itself || !is_chosen || std::ranges::none_of(got, holds_mark)) return {};
    return Fail(Code::kConflict,
                "in {}, array {} holds the number that marks it as missing in the archive: open "
                "the stream by itself",
                core::NameOf(stream_, step.step()), Quoted(array.name));
  };
  if (marks_itself || array.fill.empty()) {
    Status got = step.Get({&piece, 1}, timeout_);
    if (got) return check({&piece, 1});
    if (marks_itself || got.error().code != Code::kHole) return got;
  }
  return GetAroundHoles(step, piece, mark).and_then(check);
}

Result<std::vector<Target>> LiveRows::GetAroundHoles(const OpenStep& step, const Target& piece,
                                                     ByteView mark) const {
  const Box bounds = BoundsOf(piece);
  return step.HolesWithin(piece.array, bounds, timeout_)
      .and_then([&](const std::vector<Box>& holes) {
        for (const Box& hole : holes) {
          if (const std::optional<Target> part = Within(piece, hole)) FillPiece(*part, mark);
        }
        std::vector<Target> parts;
        for (const Box& filled : geometry::Uncovered(bounds, holes)) {
          if (std::optional<Target> part = Within(piece, filled)) parts.push_back(*std::move(part));
        }
        Status got;
        for (std::span<const Target> left = parts; got && !left.empty();) {
          const std::size_t now = std::min(left.size(), kMaxPieces);
          got = step.Get(left.first(now), timeout_);
          left = left.subspan(now);
        }
        return got.map([&] { return std::move(parts); });
      });
}

}  // namespace sluice::dataset

#include "client/states/unsaved_puts.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "client/pieces/sorted_list.h"
#include "geometry/box.h"
#include "io/shortage.h"

namespace sluice::client {
namespace {

bool IsSound(const Box& box, std::size_t axes) {
  return geometry::Inside(box, std::vector<std::uint64_t>(axes, UINT64_MAX));
}

// The boxes of a put that has failed may overlap, so each is taken away alone.
void AddUncovered(const Box& box, const std::vector<Box>& covers, std::vector<Box>& to) {
  const std::size_t axes = box.count.size();
  std::vector<Box> left{box};
  for (const Box& cover : covers) {
    if (!IsSound(box, axes)) break;
    if (!IsSound(cover, axes) || !geometry::Intersect(box, cover)) continue;
    for (const Box& part : std::exchange(left, {})) {
      std::ranges::move(geometry::Uncovered(part, {cover}), std::back_inserter(left));
    }
  }
  std::ranges::move(left, std::back_inserter(to));
}

auto CornersOf(const Box& box) { return std::tie(box.start, box.count); }

// No one piece is at fault, so the error holds for their cells however those are cut.
bool HoldsForEveryCell(const Error& error) {
  return error.code == Code::kDataLost || error.code == Code::kRewound ||
         error.code == Code::kFenced;
}

}  // namespace

bool IsRefusalForGood(const Error& error) {
  return !IsRetryable(error.code) && error.code != Code::kCancelled && error.code != Code::kSystem;
}

bool IsStepOver(const Error& error) {
  return error.code == Code::kAborted || error.code == Code::kAlreadyFreed;
}

UnsavedPuts::Call::Call(UnsavedPuts& unsaved, Step step, const std::vector<Source>& pieces,
                        std::shared_ptr<const Notice> notice)
    : unsaved_(unsaved), step_(step), serial_(unsaved.puts_++), notice_(std::move(notice)) {
  if (notice_) places_ = PlacesOf(pieces);
}

UnsavedPuts::Call::~Call() {
  if (!notice_ || places_.empty()) return;
  io::Survive([this] {
    Places places = Decoded(places_);
    unsaved_.ForgetRepeated(step_, places);
    unsaved_.failures_.emplace(step_, Failure{std::move(places), notice_});
  });
}

Status UnsavedPuts::Call::Begin(const std::vector<Source>& pieces, bool seals, Rank participant) {
  const auto [first, end] = unsaved_.failures_.equal_range(step_);
  if (first != end && !notice_) places_ = PlacesOf(pieces);
  const auto would_be_hole = [this](const auto& entry) {
    const Failure& failure = entry.second;
    const std::shared_ptr<Notice>& of_draft = failure.notice->of_draft;
    if (of_draft && serial_ >= of_draft->first_put_after && notice_ && notice_->of_draft)
      return false;
    return serial_ < failure.notice->first_put_after &&
           !Without(failure.places, Decoded(places_)).empty();
  };
  if (!seals || std::none_of(first, end, would_be_hole)) return {};
  return Fail(
      Code::kCancelled,
      "rank {} did not seal, because an earlier non-blocking put of the step failed, or "
      "an add to a draft; repeat that put first, or open the writer again to seal without it",
      participant);
}

void UnsavedPuts::Call::End(const Status& outcome) {
  if (!outcome && !IsRefusalForGood(outcome.error())) return;
  if (!outcome && IsStepOver(outcome.error())) unsaved_.failures_.erase(step_);
  if (unsaved_.HasFailures(step_)) {
    const bool settles = outcome || HoldsForEveryCell(outcome.error());
    const Places places = Decoded(places_);
    settles ? unsaved_.Forget(step_, places) : unsaved_.ForgetRepeated(step_, places);
  }
  // A non-blocking put that was refused leaves a note of its own, until its caller has seen that.
  if (outcome || !notice_) places_.clear();
}

Bytes UnsavedPuts::PlacesOf(const std::vector<Source>& pieces) {
  constexpr std::size_t kUsualBytes = 64;
  Bytes encoded;
  encoded.reserve(kUsualBytes * pieces.size());
  for (const Source& piece : pieces) {
    codec::Writer(encoded).Write(piece.array);
    codec::Writer(encoded).Write(piece.list ? std::pair(piece.list.sorted().name, piece.axis)
                                            : std::pair(Digest{}, 0U));
    codec::Writer(encoded).Write(piece.box);
  }
  return encoded;
}

void UnsavedPuts::NoteSaved(Step step, ByteView places) {
  if (HasFailures(step)) Forget(step, Decoded(places));
}

void UnsavedPuts::NoteFailed(Step step, ByteView places, bool is_of_many,
                             std::shared_ptr<Notice> of_draft) {
  if (places.empty()) return;
  const auto notice = std::make_shared<Notice>();
  notice->of_draft = std::move(of_draft);
  failures_.emplace(step, Failure{Decoded(places), notice, is_of_many});
}

void UnsavedPuts::ForgetRepeated(Step step, const Places& places) {
  const auto has = [](const std::vector<Box>& boxes) {
    return [&boxes](const Box& box) {
      return std::ranges::binary_search(boxes, CornersOf(box), {}, CornersOf);
    };
  };
  const auto is_repeated = [&](const Places::value_type& unsaved) {
    const auto repeat = places.find(unsaved.first);
    return repeat != places.end() && std::ranges::all_of(unsaved.second, has(repeat->second));
  };
  for (auto [entry, end] = failures_.equal_range(step); entry != end;) {
    Places& unsaved = entry->second.places;
    if (entry->second.is_of_many) {
      for (const auto& [array, boxes] : places) {
        const auto own = unsaved.find(array);
        if (own == unsaved.end()) continue;
        std::erase_if(own->second, has(boxes));
        if (own->second.empty()) unsaved.erase(own);
      }
    }
    entry = std::ranges::all_of(unsaved, is_repeated) ? failures_.erase(entry) : std::next(entry);
  }
}

void UnsavedPuts::NoteSeen(Notice& notice, const Error& error) const {
  if (IsRefusalForGood(error)) notice.first_put_after = std::min(notice.first_put_after, puts_);
}

UnsavedPuts::Places UnsavedPuts::Decoded(ByteView encoded) {
  Places places;
  for (codec::Reader reader(encoded); reader.ok() && !reader.Finished();) {
    std::vector<Box>& boxes = places[reader.Next<Places::key_type>()];
    boxes.push_back(reader.Next<Box>());
  }
  for (std::vector<Box>& boxes : std::views::values(places))
    std::ranges::sort(boxes, {}, CornersOf);
  return places;
}

UnsavedPuts::Places UnsavedPuts::Without(const Places& places, const Places& saved) {
  Places rest;
  for (const auto& [array, boxes] : places) {
    const auto covers = saved.find(array);
    std::vector<Box> left;
    for (const Box& box : boxes) {
      if (std::ranges::count(box.count, 0) > 0) continue;
      if (covers == saved.end()) {
        left.push_back(box);
      } else if (!std::ranges::binary_search(covers->second, CornersOf(box), {}, CornersOf)) {
        AddUncovered(box, covers->second, left);
      }
    }
    if (!left.empty()) rest.emplace(array, std::move(left));
  }
  return rest;
}

void UnsavedPuts::Forget(Step step, const Places& saved) {
  for (auto [entry, end] = failures_.equal_range(step); entry != end;) {
    entry->second.places = Without(entry->second.places, saved);
    entry = entry->second.places.empty() ? failures_.erase(entry) : std::next(entry);
  }
}

}  // namespace sluice::client

#include "client/unsaved_puts.h"

#include <algorithm>

#include "base/codec.h"
#include "client/lists/sorted_list.h"
#include "io/shortage.h"

namespace sluice::client {
namespace {

// They tell a step's pieces apart, before anything is known of the step.
std::vector<std::uint64_t> HashesOfPlaces(const std::vector<Source>& pieces) {
  std::vector<std::uint64_t> hashes;
  hashes.reserve(pieces.size());
  Bytes place;
  for (const Source& piece : pieces) {
    place.clear();
    codec::Writer(place).Write(piece.array);
    codec::Writer(place).Write(piece.box);
    if (piece.list) codec::Writer(place).Write(std::pair(piece.list.sorted().name, piece.axis));
    hashes.push_back(ChecksumOf(place));
  }
  std::ranges::sort(hashes);
  return hashes;
}

bool IsRefusalForGood(const Error& error) {
  return !IsRetryable(error.code) && error.code != Code::kCancelled && error.code != Code::kSystem;
}

}  // namespace

UnsavedPuts::Call::Call(UnsavedPuts& unsaved, Step step, const std::vector<Source>& pieces,
                        std::shared_ptr<const Notice> notice)
    : unsaved_(unsaved), step_(step), serial_(unsaved.puts_++), notice_(std::move(notice)) {
  if (notice_) pieces_ = HashesOfPlaces(pieces);
}

UnsavedPuts::Call::~Call() {
  if (!notice_ || pieces_.empty()) return;
  io::Survive([this] {
    unsaved_.Forget(step_, pieces_);
    unsaved_.failures_.emplace(step_, Failure{std::move(pieces_), notice_});
  });
}

Status UnsavedPuts::Call::Begin(const std::vector<Source>& pieces, bool seals, Rank participant) {
  const auto [first, end] = unsaved_.failures_.equal_range(step_);
  if (first != end && !notice_) pieces_ = HashesOfPlaces(pieces);
  const auto would_be_hole = [this](const auto& entry) {
    const Failure& failure = entry.second;
    return serial_ < failure.notice->first_put_after &&
           !std::ranges::includes(pieces_, failure.pieces);
  };
  if (!seals || std::none_of(first, end, would_be_hole)) return {};
  return Fail(Code::kCancelled,
              "rank {} did not seal, because an earlier non-blocking put of the step failed; "
              "repeat that put first, or open the writer again to seal without it",
              participant);
}

void UnsavedPuts::Call::End(const Status& outcome) {
  if (!outcome && (notice_ || !IsRefusalForGood(outcome.error()))) return;
  unsaved_.Forget(step_, std::exchange(pieces_, {}));
}

void UnsavedPuts::NoteSeen(Notice& notice, const Error& error) const {
  if (IsRefusalForGood(error)) notice.first_put_after = std::min(notice.first_put_after, puts_);
}

void UnsavedPuts::Forget(Step step, const std::vector<std::uint64_t>& pieces) {
  for (auto [entry, end] = failures_.equal_range(step); entry != end;) {
    std::erase_if(entry->second.pieces,
                  [&](std::uint64_t piece) { return std::ranges::binary_search(pieces, piece); });
    entry = entry->second.pieces.empty() ? failures_.erase(entry) : std::next(entry);
  }
}

}  // namespace sluice::client

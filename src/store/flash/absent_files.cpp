#include "store/flash/absent_files.h"

namespace sluice::store {

AbsentFiles::Key AbsentFiles::KeyOf(const SegmentFile& file) {
  return {SegmentName::Parse(file.name).value_or(SegmentName()).newest, file.name};
}

void AbsentFiles::Add(const SegmentFile& file) {
  if (!files_.emplace(KeyOf(file), file).second) return;
  bytes_ += file.bytes;
  while (bytes_ > most_bytes_ && files_.size() > 1)
    bytes_ -= files_.extract(files_.begin()).mapped().bytes;
  PublishEnd();
}

void AbsentFiles::Remove(const SegmentFile& file) {
  if (const auto taken = files_.extract(KeyOf(file))) bytes_ -= taken.mapped().bytes;
  PublishEnd();
}

void AbsentFiles::TakeThoseWith(Generation generation, const IsBack& is_back) {
  TakeFrom({generation, {}}, is_back);
}

void AbsentFiles::TakeInTurn(const IsBack& is_back) { turn_ = TakeFrom(turn_, is_back); }

AbsentFiles::Key AbsentFiles::TakeFrom(const Key& first, const IsBack& is_back) {
  constexpr int kMostMisses = 32;
  auto next = files_.lower_bound(first);
  for (int misses = 0; next != files_.end() && misses < kMostMisses;) {
    if (is_back(next->second)) {
      bytes_ -= next->second.bytes;
      next = files_.erase(next);
    } else {
      ++misses;
      ++next;
    }
  }
  PublishEnd();
  return next == files_.end() ? Key() : next->first;
}

void AbsentFiles::PublishEnd() {
  end_ =
      Generation{files_.empty() ? 0 : static_cast<std::uint64_t>(files_.rbegin()->first.first) + 1};
}

}  // namespace sluice::store

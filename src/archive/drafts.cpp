#include "archive/drafts.h"

#include "archive/files.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr const char* kChecks = "checks";

}  // namespace

fs::path Drafts::Of(const LiveStep& live) const {
  return root_ / fmt::format("{:016x}", live.fingerprint);
}

fs::path Drafts::CheckOf(const LiveStep& live, const Part& part) const {
  return root_ / kChecks /
         fmt::format("{:016x}-{}-of-{}", live.fingerprint, part.index, part.count);
}

void Drafts::TakeOver() {
  std::ignore = Remove(root_ / kChecks);
  std::error_code error;
  for (fs::directory_iterator entry(root_, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename() != kChecks) old_.insert(entry->path());
  }
}

bool Drafts::IsOld(const LiveStep& live) const { return old_.contains(Of(live)); }

void Drafts::DiscardDead(const std::set<LiveStep>& live) const {
  std::set<fs::path> dead = old_;
  for (const LiveStep& step : live) dead.erase(Of(step));
  for (const fs::path& draft : dead) std::ignore = Remove(draft);
}

void Drafts::Discard(const LiveStep& live) const { std::ignore = Remove(Of(live)); }

void Drafts::DiscardAll() const { std::ignore = Remove(root_); }

}  // namespace sluice::archive

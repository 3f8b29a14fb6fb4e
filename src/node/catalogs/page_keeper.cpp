#include "node/catalogs/page_keeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/catalogs/contents.h"

namespace sluice::node {
namespace {

using core::PagesOnNode;

constexpr Duration kPageRetry = 500ms;
constexpr Duration kRetryLaterPerFile = 5ms;
constexpr Duration kListingPeriod = 2s;
constexpr Duration kFileScrubPeriod = 1s;

Result<std::multiset<PageFileName>> ListPageFiles(const PageFolders& folders) {
  std::multiset<PageFileName> names;
  for (io::Directory* folder : {&folders.memory, folders.disk}) {
    if (folder == nullptr) continue;
    const auto files = folder->List();
    if (!files) return Fail(files.error());
    for (const io::Directory::File& file : *files) {
      if (const auto name = PageFileName::Parse(file.name)) names.insert(*name);
    }
  }
  return names;
}

// No page is deleted until the ledger's copy has been written, so new pages must leave room for one
// copy to grow to its limit, and for those of the host to be replaced. Spills leave more than this,
// so that a catalog can be written anew on a disk that they have filled.
std::uint64_t RoomThatPagesLeave(const core::Overview& state, const core::NodeInfo& self) {
  const std::uint64_t nodes = std::ranges::count_if(state.nodes, [&](const core::Node& node) {
    return !node.removed && node.info.host == self.host;
  });
  return self.ledger_bytes + nodes * state.replicated_bytes();
}

}  // namespace

template <class Job, class Done>
void PageKeeper::OnDiskLoop(Job job, Done done) {
  busy_ = true;
  auto then = lifetime_.Guard([this, done = std::move(done)](const auto& result) {
    busy_ = false;
    done(result);
  });
  folders_.disk_loop.Post([&loop = self_.loop, job = std::move(job), then]() mutable {
    loop.Post([then = std::move(then), result = job()]() mutable { then(result); });
  });
}

void PageKeeper::NoteChanges(const core::Changes& changes) {
  due_.insert(changes.catalogs.begin(), changes.catalogs.end());
  if (!Enrolled()) return;
  for (const Generation generation : changes.catalogs) {
    EndOtherEditions(generation);
    HoldMakeshiftInMemory(generation);
  }
}

void PageKeeper::RecheckAll() {
  for (const PageFileName& name : std::views::keys(files_)) due_.insert(name.generation);
  for (const Generation step : std::views::keys(state_.catalogs.records)) due_.insert(step);
  // A salvage may have gone back to before an edition's end.
  for (const auto& [name, entry] : std::exchange(ended_, {})) {
    files_.try_emplace(name);
    due_.insert(name.generation);
  }
}

void PageKeeper::Tend() {
  if (!Enrolled()) return;
  const Instant now = self_.loop.Now();
  if (!busy_ && (!listed_ || !files_.empty()) && listings_.Due(now, kListingPeriod)) ListFiles();
  RemoveEnded();
  Work();
  if (!busy_ && !files_.empty() && scrubs_.Due(now, kFileScrubPeriod)) ScrubNext();
}

const core::Edition* PageKeeper::OwnEdition(Generation generation) const {
  const core::Edition* edition = state_.catalogs.FindEdition(generation);
  return edition != nullptr && edition->holders.contains(self_.id()) ? edition : nullptr;
}

void PageKeeper::ListFiles() {
  if (!listed_) RecheckAll();
  OnDiskLoop(std::bind_front(ListPageFiles, folders_),
             [this](const Result<std::multiset<PageFileName>>& names) {
               if (names) OnListed(*names);
             });
}

void PageKeeper::OnListed(const std::multiset<PageFileName>& names) {
  if (!std::exchange(listed_, true)) {
    for (const PageFileName& name : names) files_.try_emplace(name);
    RecheckAll();
  }
  for (auto& [name, file] : files_) {
    if (file.finding != PagesOnNode::kHeld || names.count(name) == 2) continue;
    file.checked = false;
    due_.insert(name.generation);
  }
}

void PageKeeper::ScrubNext() {
  const auto next = files_.upper_bound(scrubbed_);
  scrubbed_ = (next != files_.end() ? next : files_.begin())->first;
  if (!due_.contains(scrubbed_.generation)) Mend(scrubbed_, *OwnEdition(scrubbed_.generation));
}

// After a reboot every file must be read from disk, and a reader waits for only one of them.
void PageKeeper::Work() {
  if (!Enrolled()) return;
  for (const Generation generation : state_.catalogs.recalled) {
    if (due_.contains(generation)) Review(generation);
  }
  for (auto next = due_.begin(); next != due_.end() && !busy_;) {
    next = Review(*next) ? due_.erase(next) : std::next(next);
  }
}

bool PageKeeper::Review(Generation generation) {
  if (busy_) return false;
  EndOtherEditions(generation);
  const core::Edition* edition = OwnEdition(generation);
  if (edition == nullptr) return true;

  const PageFileName name{generation, edition->cut_at};
  File& file = FileOf(name, *edition);
  const PagesOnNode recorded = edition->holders.at(self_.id());
  // Only a makeshift can do with pages that have never reached the disk.
  const bool is_news = file.finding == PagesOnNode::kOffDisk
                           ? recorded == PagesOnNode::kHeld
                           : file.checked && file.finding != recorded;
  if (is_news) Report(name, *edition, file);
  if (!file.checked && self_.loop.Now() >= file.retry_at) Mend(name, *edition);
  return file.checked && !is_news;
}

void PageKeeper::EndOtherEditions(Generation generation) {
  const core::Edition* edition = OwnEdition(generation);
  for (auto next = files_.lower_bound({generation});
       next != files_.end() && next->first.generation == generation;) {
    const PageFileName name = (next++)->first;
    if (name == mending_ || (edition != nullptr && edition->cut_at == name.edition)) continue;
    std::ignore = folders_.memory.Remove(name.Text());  // The ledger counts its room as free.
    files_.erase(name);
    ended_[name] = state_.disk_due;
  }
}

PageKeeper::File& PageKeeper::FileOf(const PageFileName& name, const core::Edition& edition) {
  File& file = files_[name];
  if (file.edition != edition.checksum) file = {edition.checksum};
  return file;
}

// If that fails, the leader cuts the catalog again.
void PageKeeper::HoldMakeshiftInMemory(Generation generation) {
  const core::Edition* edition = OwnEdition(generation);
  if (edition == nullptr || !edition->makeshift || edition->cut_at != state_.index) return;
  const PageFile pages(generation, *edition, self_.id());
  const Bytes contents = pages.ContentsFrom(core::EncodeCatalog(*state_.FindStep(generation)));
  if (!pages.Write(folders_.memory, contents)) return;
  const PageFileName name{generation, edition->cut_at};
  File& file = FileOf(name, *edition);
  file.finding = PagesOnNode::kOffDisk;
  Report(name, *edition, file);
}

void PageKeeper::Mend(const PageFileName& name, const core::Edition& edition) {
  PageFile file(name.generation, edition, self_.id());
  const core::StagedStep& staged = *state_.FindStep(name.generation);
  std::optional<Bytes> contents;
  if (staged.catalog.present()) contents = file.ContentsFrom(core::EncodeCatalog(staged));
  mending_ = name;
  const bool is_new = edition.makeshift || edition.holders.at(self_.id()) == PagesOnNode::kAwaited;
  const std::uint64_t room = is_new ? RoomThatPagesLeave(state_, self_.info) : 0;
  OnDiskLoop(
      [file = std::move(file), folders = folders_, contents = std::move(contents), room]() mutable {
        return file.Mend(folders.memory, folders.disk, std::move(contents), room);
      },
      std::bind_front(&PageKeeper::OnMended, this, name));
}

void PageKeeper::OnMended(const PageFileName& name, const Status& mended) {
  const Instant now = self_.loop.Now();
  File& file = files_.at(name);
  mending_.reset();
  file.finding = PagesOnNode::kHeld;
  if (!mended) {
    file.finding =
        mended.error().code == Code::kDataLost ? PagesOnNode::kGone : PagesOnNode::kOffDisk;
  }
  file.checked = file.finding != PagesOnNode::kOffDisk;
  due_.insert(name.generation);
  // A full disk fails every file, and each must have its turn.
  file.retry_at = now + kPageRetry + kRetryLaterPerFile * due_.size();
  if (!mended && warnings_.Due(now, kWarningPeriod)) {
    spdlog::warn("this node cannot keep its part of a backlog's records: {}",
                 mended.error().message);
  }
  Review(name.generation);
  Work();
}

void PageKeeper::Report(const PageFileName& name, const core::Edition& edition, File& file) {
  if (std::exchange(file.reporting, true)) return;
  const core::ReportPages report{self_.receipt(), edition.cut_at, edition.checksum, file.finding};
  proposer_.Propose(core::StepCommand{name.generation, report}, [this, name](const auto&) {
    if (const auto found = files_.find(name); found != files_.end())
      found->second.reporting = false;
  });
}

// Like fragments, pages stay if they are of a loss that nobody has looked at, or of a step that
// this ledger has never had.
void PageKeeper::RemoveEnded() {
  std::vector<std::string> names;
  std::erase_if(ended_, [&](const auto& ended) {
    const auto& [name, entry] = ended;
    const bool stays = entry > state_.on_disk || name.generation > state_.last_generation ||
                       (state_.kept_files && name.generation <= state_.kept_files->through);
    if (!stays) names.push_back(name.Text());
    return !stays;
  });
  if (names.empty() || folders_.disk == nullptr) return;
  folders_.disk_loop.Post([&disk = *folders_.disk, names = std::move(names)] {
    // One that cannot be removed is found again at the next start.
    for (const std::string& name : names) std::ignore = disk.Remove(name);
  });
}

Result<Bytes> PageKeeper::ReadPage(Generation generation, std::uint32_t page) {
  const core::Edition& edition = *OwnEdition(generation);
  Result<Bytes> bytes = PageFile(generation, edition, self_.id()).ReadPage(folders_.memory, page);
  if (!bytes) {
    files_[{generation, edition.cut_at}].checked = false;
    due_.insert(generation);
  }
  return bytes;
}

bool PageKeeper::Sound() const {
  return std::ranges::none_of(due_, [this](Generation generation) {
    const core::Edition* edition = OwnEdition(generation);
    if (edition == nullptr || state_.FindStep(generation)->catalog.present()) return false;
    const auto file = files_.find({generation, edition->cut_at});
    if (file == files_.end()) return true;
    if (edition->makeshift && file->second.finding == PagesOnNode::kOffDisk) return false;
    return !file->second.checked || file->second.finding != PagesOnNode::kHeld;
  });
}

}  // namespace sluice::node

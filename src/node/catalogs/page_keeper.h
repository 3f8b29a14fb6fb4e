// Makes this node's files of catalog pages agree with the ledger.
//
// Each file is kept twice, as the ledger itself is: beside the log in memory, which serves it, and
// beside the ledger's copy on disk, which outlasts a reboot. Either may be deleted or rot
// meanwhile, so the folders are listed now and then, and the files are read in turn.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/records/state.h"
#include "node/catalogs/page_file.h"
#include "node/pacing.h"
#include "node/replication/proposer.h"
#include "node/self.h"

namespace sluice::node {

struct PageFolders {
  io::Directory& memory;
  io::Directory* disk;  // Null if it is not mounted.
  io::Loop& disk_loop;
};

class PageKeeper {
 public:
  PageKeeper(const Self& self, const core::State& state, Proposer& proposer, PageFolders folders)
      : self_(self), state_(state), proposer_(proposer), folders_(folders) {}

  void NoteChanges(const core::Changes& changes);
  // After a snapshot, when anything may have changed.
  void RecheckAll();
  // At each tick, and after changes.
  void Tend();

  // Of the present edition, which gives the page to this node. A bad copy is mended afterwards.
  [[nodiscard]] Result<Bytes> ReadPage(Generation generation, std::uint32_t page);
  // Whether it has seen that it holds all the pages for which the ledger counts on it.
  [[nodiscard]] bool Sound() const;

 private:
  struct File {
    Checksum edition = 0;  // What it was checked against.
    core::PagesOnNode finding = core::PagesOnNode::kAwaited;
    bool checked = false;  // Otherwise it is to be mended, and the finding is only the last.
    Instant retry_at{};
    bool reporting = false;
  };

  [[nodiscard]] bool Enrolled() const { return state_.FindNode(self_.receipt()) != nullptr; }
  // Null unless it gives this node pages.
  [[nodiscard]] const core::Edition* OwnEdition(Generation generation) const;
  void Work();
  void ListFiles();
  // A name that is in both folders comes twice.
  void OnListed(const std::multiset<PageFileName>& names);
  void ScrubNext();
  // Returns whether nothing is left to do for the step.
  bool Review(Generation generation);
  void EndOtherEditions(Generation generation);
  File& FileOf(const PageFileName& name, const core::Edition& edition);
  // Does not wait for the disk's loop, which may hang.
  void HoldMakeshiftInMemory(Generation generation);
  void Mend(const PageFileName& name, const core::Edition& edition);
  void OnMended(const PageFileName& name, const Status& mended);
  void Report(const PageFileName& name, const core::Edition& edition, File& file);
  void RemoveEnded();
  // Runs `job` on the disk's loop, and then `done` with its result on this one. One runs at a time.
  template <class Job, class Done>
  void OnDiskLoop(Job job, Done done);

  const Self& self_;
  const core::State& state_;
  Proposer& proposer_;
  PageFolders folders_;
  std::map<PageFileName, File> files_;
  std::map<PageFileName, LogIndex> ended_;  // With the entry that must be on disk before it goes.
  std::set<Generation> due_;
  PageFileName scrubbed_;
  std::optional<PageFileName> mending_;
  bool listed_ = false;
  bool busy_ = false;
  Pace listings_;
  Pace scrubs_;
  Pace warnings_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node

// What a node notes beside the cluster file about the founding that it serves. Those notes outlast
// its own folder, so they tell a cluster whose disks are missing from a new one.
#pragma once

#include <filesystem>
#include <string>

#include "launch/node_folder.h"
#include "node/replication/past.h"
#include "wire/cluster_file.h"

namespace sluice::launch {

// The folder may be read-only, and nothing is noted then.
class FoundingNotes {
 public:
  // `is_own`: whatever starts this node has made the cluster file too.
  FoundingNotes(const std::filesystem::path& cluster_file, bool is_own, const NodeRecord& record);

  [[nodiscard]] const std::filesystem::path& founded_file() const { return founded_file_; }
  [[nodiscard]] node::Past Recall(const NodeRecord& record, const std::string& run) const;
  // As in node::Past.
  [[nodiscard]] std::map<FoundingId, wire::NodeAddresses> Unlisted(
      const wire::NodeAddresses& listed) const;

  void NoteServing(FoundingId founding, const std::string& run) const;
  // The entry at which this node's disk replaced another. Every sound salvage has that entry, and
  // the folder that was replaced lacks it.
  void NoteLandmark(FoundingId founding, const core::Landmark& landmark) const;
  // As in NodeRecord. It is here too, since this note is put back with a backup, or deleted.
  void NoteStarts(std::uint64_t starts) const;
  [[nodiscard]] std::uint64_t StartsOr(std::uint64_t recorded) const;
  void NoteEnd(const wire::FoundingEnd& end) const;
  // Its drain says so too, unless the note came too late for that.
  void NoteDelisted() const;

 private:
  [[nodiscard]] std::string RunOr(const std::string& unknown) const;
  [[nodiscard]] core::Landmark ReadLandmark() const;
  [[nodiscard]] wire::FoundingEnd ReadEnd() const;

  bool is_own_;
  std::filesystem::path cluster_file_;
  std::string cluster_id_;
  std::filesystem::path founded_file_;
  std::filesystem::path ended_file_;
};

}  // namespace sluice::launch

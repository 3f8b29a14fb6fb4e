// One step's way into its folder.
//
// A new step is written as a draft, which takes the step's name only when it is whole. Each part
// saves its share of the chunks there, and then a report. The leading part collects the reports,
// and saves any share itself whose part has fallen silent.
//
// A step that has its name already is checked in place, and mended. Each part then leaves word that
// it has checked its share, and the leading part, once it has them all, touches the step's
// manifest. A part that sees no such stamp checks the whole step itself.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "archive/chunks.h"
#include "archive/crew.h"
#include "archive/drafts.h"
#include "client/archive_calls.h"

namespace sluice::archive {

class StepExport {
 public:
  // What all the steps of one export share.
  struct Context {
    const std::filesystem::path& folder;
    const Options& options;
    const Client client;
    // Of a step that has all of these, no other array is saved. Empty: every step is saved whole.
    const std::set<std::string> arrays{};
    // Fails if another process has taken the leading part's place.
    const std::function<Status()> check_lead = [] { return Status(); };
    const client::ArchiveCalls calls{client};
    Crew crew{options};
    Drafts drafts{folder};
    std::map<LiveStep, std::uint64_t> stamps{};  // Of those that were saved before this part began.
    bool waits_for_parts = true;                 // Until one has fallen silent.
    bool waits_for_stamps = true;
  };

  StepExport(Context& context, LiveStep live);

  // For the leading part. The step is saved when it succeeds.
  [[nodiscard]] Status Lead();
  // For the other parts, in this order: Help saves this part's share, and the last waits until all
  // is saved.
  [[nodiscard]] Status NoteStamp() const;
  [[nodiscard]] Status Help();
  [[nodiscard]] Status AwaitLeader();

 private:
  [[nodiscard]] Status Begin();
  [[nodiscard]] Status Describe(const OpenStep& step);
  [[nodiscard]] std::vector<const Batch*> ShareOf(const Part& part) const;
  [[nodiscard]] Status SaveShare(const Part& part);
  [[nodiscard]] Status SaveBatch(const Batch& batch, const Client& client, ByteSpan buffer);
  [[nodiscard]] std::filesystem::path ReportOf(const Part& part) const;
  [[nodiscard]] Status Report() const;
  [[nodiscard]] Status LeaveWord() const;
  [[nodiscard]] Status AwaitStamp(std::uint64_t before);
  [[nodiscard]] Status Collect(const Part& part);
  [[nodiscard]] Status CollectOrSave(const Part& part);
  [[nodiscard]] Status SaveAll();
  [[nodiscard]] Status SuitXarray(const OpenStep& step);
  [[nodiscard]] Status WriteRecords();
  [[nodiscard]] Status CheckDraft() const;
  [[nodiscard]] Status Publish() const;
  [[nodiscard]] Status Await(Timeout patience, const std::function<Status()>& attempt) const;

  Context& context_;
  const Options& options_;
  const LiveStep live_;
  const std::filesystem::path home_;
  std::filesystem::path place_;  // The draft, or `home_` if the step is there.
  Manifest manifest_;
  std::vector<Batch> batches_;
  std::mutex clashes_mutex_;
};

}  // namespace sluice::archive

// One step's way into its folder.
//
// A new step is written as a draft, which takes the step's name only when it is whole. Each part
// saves its share of the chunks there, and then a report. The leading part collects the reports,
// and saves any share itself whose part has fallen silent. A step that has its name already is
// checked in place, and mended.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "archive/chunks.h"
#include "archive/crew.h"

namespace sluice::archive {

// A complete step of the cluster.
struct LiveStep {
  std::string stream;
  Step step = 0;
  std::uint64_t fingerprint = 0;
  auto operator<=>(const LiveStep&) const = default;
};

// Whether the export in `folder` has the whole step.
[[nodiscard]] bool IsSaved(const std::filesystem::path& folder, const LiveStep& live);
// Deletes what unfinished exports have left in `folder`, as far as it can.
void DiscardDrafts(const std::filesystem::path& folder);

class StepExport {
 public:
  // What all the steps of one export share.
  struct Context {
    const std::filesystem::path& folder;
    const Options& options;
    const Client client;
    Crew crew{options};
    bool waits_for_parts = true;  // Until one has fallen silent.
  };

  StepExport(Context& context, LiveStep live);

  // For the leading part. The step is saved when it succeeds.
  [[nodiscard]] Status Lead();
  // For the other parts: the one saves this part's share, and the other waits until all is saved.
  [[nodiscard]] Status Help();
  [[nodiscard]] Status AwaitLeader() const;

 private:
  [[nodiscard]] Result<OpenStep> Open(const Client& client) const;
  [[nodiscard]] Status Begin();
  [[nodiscard]] Status Describe();
  [[nodiscard]] std::vector<const Batch*> ShareOf(const Part& part) const;
  [[nodiscard]] Status SaveShare(const Part& part);
  [[nodiscard]] Status SaveBatch(const Batch& batch, const Client& client, ByteSpan buffer);
  [[nodiscard]] std::filesystem::path ReportOf(const Part& part) const;
  [[nodiscard]] Status Report() const;
  [[nodiscard]] Status Collect(const Part& part);
  [[nodiscard]] Status CollectOrSave(const Part& part);
  [[nodiscard]] Status WriteRecords();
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

// One step's way into the cluster.
//
// The importers' ranks each put a share of its batches, and the parts of an import share those
// ranks. The leading part has rank 0, and seals it last of its own.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "archive/chunks.h"
#include "archive/crew.h"
#include "archive/pulse.h"
#include "archive/saved_step.h"
#include "client/archive_calls.h"

namespace sluice::archive {

// Of a step that was still filling when it was to be exported.
[[nodiscard]] Error Unfinished();

// As the importers put it.
[[nodiscard]] core::StepSize ImportedSize(const Manifest& manifest);

class StepImport {
 public:
  // What all the steps of one import share.
  struct Context {
    const std::filesystem::path& folder;
    const Options& options;
    const Client client;
    const std::string cluster;  // Names the cluster that imports, and its founding.
    const client::ArchiveCalls calls{client};
    Crew crew{options};
    Pulse pulse{calls};
    bool export_may_fit = false;  // As in wire::ImportStep.
  };

  // Fails if the export lacks the step.
  [[nodiscard]] static Result<std::unique_ptr<StepImport>> Of(Context& context,
                                                              const std::string& stream,
                                                              core::Epoch epoch, Step step,
                                                              const Index::Entry& entry);
  StepImport(Context& context, const std::string& stream, core::Epoch epoch, Step step,
             const Index::Entry& entry, Manifest manifest);

  // Has the cluster keep room for the stream's later steps, and await them, from this one's
  // declaration on.
  void Foresee(core::StepSize largest, Step owed_end) {
    largest_to_come_ = largest;
    owed_end_ = owed_end;
  }
  // Names the export, if the cluster has had all its earlier steps.
  void Follow(std::uint64_t source) { source_ = source; }
  // As in wire::ImportStep.
  void PutForObservers() { is_for_observers_ = true; }
  [[nodiscard]] Status Declare();
  // Does the next thing that it can, and says whether the cluster has had the whole step by then.
  // It fails at once, with a retryable error, if it must wait for room or for another part.
  // `before_seal` is called while the step is sure to be unfinished still.
  [[nodiscard]] Result<bool> Advance(const std::function<void()>& before_seal);

  // The cluster has the step, and all patience was spent on trying to read it.
  [[nodiscard]] bool unreadable() const { return unreadable_; }
  // By all parts, when last seen.
  [[nodiscard]] std::uint64_t written_bytes() const { return written_bytes_; }

 private:
  [[nodiscard]] Status SendDeclaration() const;
  [[nodiscard]] Status AskForRoom();
  [[nodiscard]] Status Put(const std::function<void()>& before_seal);
  [[nodiscard]] Status PutShare(Rank rank, const Client& client, ByteSpan buffer) const;
  [[nodiscard]] Status PutNothing(PutOptions options) const;
  [[nodiscard]] Status PutBatch(const Batch& batch, const Writer& writer, ByteSpan buffer) const;
  // For a step that was there already. Only a read shows that the cluster still has it.
  [[nodiscard]] Status CheckReadable();
  [[nodiscard]] bool Finish(const std::string& line) const;
  [[nodiscard]] bool Imported() const;
  [[nodiscard]] Result<bool> Skip() const;

  // See receipts.h. The folder may be read-only, so the stream's record has one too.
  [[nodiscard]] Status LeaveReceipts();
  [[nodiscard]] Result<bool> HasReceipt() const;

  Context& context_;
  const Options& options_;
  const std::string& stream_;
  const core::Epoch epoch_;
  const Step step_;
  const Index::Entry& entry_;
  const std::filesystem::path place_;
  const Manifest manifest_;
  const std::vector<Batch> batches_;
  const Declaration declaration_;    // The importers' own.
  std::optional<Pulse::Beat> beat_;  // Once it is declared.
  core::StepSize largest_to_come_;
  Step owed_end_ = 0;
  std::uint64_t source_ = 0;
  bool declared_to_fit_ = false;  // The export's verdict when it was last declared.
  bool is_for_observers_ = false;
  bool has_put_ = false;
  bool unreadable_ = false;
  Status receipt_;
  std::uint64_t written_bytes_ = 0;
};

}  // namespace sluice::archive

// The ledger's contents. Encoded, this is the snapshot format.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_map.hpp>

#include "base/codec.h"
#include "core/records/catalog_record.h"
#include "core/records/dormant_streams.h"
#include "core/records/evictable_steps.h"
#include "core/records/overview.h"
#include "core/records/progress.h"
#include "core/records/staged_step.h"
#include "core/records/stream.h"
#include "protocol/commands.h"

namespace sluice::core {

// A declaration or a list of boxes, kept once for all the steps or tilings that use it.
template <class T>
struct Interned {
  std::shared_ptr<const T> value;
  std::uint64_t references = 0;
  std::uint64_t metadata_bytes = 0;
  TilingId tiling = kNoTiling;  // A declaration's newest, for its next step.
  std::uint64_t settled_references = 0;
};
// Its order differs between replicas, so no rule may walk it.
template <class T>
using Pool = boost::unordered_map<Digest, Interned<T>>;

struct SharedTiling {
  Digest declared;
  std::shared_ptr<Tiling::Saved> saved;  // It holds a reference to each list that this names.
  std::uint64_t references = 0;
  std::uint64_t metadata_bytes = 0;
  Unsaved<std::shared_ptr<Tiling>> index;
  std::uint64_t settled_references = 0;
};

// What an entry changed that someone may be waiting for. A put that is not the last is no change.
struct Changes {
  struct Uncommitted {
    Generation generation{};
    PutId put{};
    bool still_arriving = false;  // Otherwise it was asked after.
  };

  std::set<std::string> streams;
  std::set<Generation> steps;     // Freed ones too.
  std::set<Generation> evicted;   // None has been opened or freed since.
  std::set<Generation> catalogs;  // Their CatalogRecords.
  std::vector<Uncommitted> uncommitted;
  std::map<Generation, StepProgress> progress;  // Nobody waits for this. It has any put or release.
  bool nodes = false;
  bool on_disk = false;
  bool room = false;  // Admission is worth another look.
};

// What a full ledger has refused since it last freed anything. No declared step shows that wait.
enum class Refused : std::uint8_t { kNothing, kBacklog, kNeeded };

// admission/deal_pace.h has its rules.
struct Deals {
  LogIndex next_at = 0;           // No earlier entry makes one.
  bool is_owed = false;           // Room may have come free that has yet to be offered.
  std::uint64_t offers_made = 0;  // By a pass over the line that was cut short, if one was.
};

// The part of the ledger that grows with its use.
struct Records {
  std::map<std::string, Stream, std::less<>> streams;
  DormantStreams dormant;
  std::map<Generation, StagedStep> steps;
  std::map<Generation, StagedStep> remembered;  // Freed, but kept to judge late retries by.
  Pool<Declaration> declarations;
  Pool<BoxList> box_lists;
  std::map<TilingId, SharedTiling> tilings;
  TilingId last_tiling = kNoTiling;
  Catalogs catalogs;
  Generation last_generation{};
  Generation overdrawn_by{};  // The last step that was let past the metadata budget.
  Refused refused = Refused::kNothing;
  std::uint64_t last_spill_order = 0;
  std::map<std::string, LogIndex> awaited_streams;  // See admission/awaited.h.
  std::uint64_t stream_metadata_bytes = 0;          // The streams' own part of `metadata_bytes`.
  std::map<std::string, Quota> quotas;              // By pattern. See windows/quotas.h.
  LogIndex quotas_changed_at = 0;
  std::map<std::string, std::uint64_t> quotas_sized_for;  // As in SetQuota.
  Deals deals;

  // Kept in step with the above, so that an entry costs no pass over all steps or streams.
  std::set<Generation> short_of_metadata;
  std::uint64_t promised_bytes = 0;
  std::uint64_t promised_metadata = 0;
  std::uint64_t settled_metadata = 0;  // See budget/backlog_loan.h.
  std::set<std::pair<LogIndex, std::string>> finished_streams;
  Unsaved<std::set<Generation>> line;     // See budget/line.h.
  Unsaved<Load> windows;                  // See windows/window.h.
  Unsaved<std::int64_t> unknown_sizes;    // Streams with a writer, and no step yet.
  Unsaved<std::uint64_t> window_records;  // See windows/loan_price.h.
  Unsaved<EvictableSteps> evictable;

  Unsaved<Changes> changes;
};

struct State : Overview, Records {
  [[nodiscard]] Generation next_generation() const {
    return Generation{static_cast<std::uint64_t>(last_generation) + 1};
  }
  [[nodiscard]] const Stream* FindStream(std::string_view name) const;
  [[nodiscard]] const StagedStep* FindStep(Generation generation) const;
  [[nodiscard]] const StagedStep* FindLive(const Stream& stream, Step step) const;
  [[nodiscard]] StagedStep* FindLive(const Stream& stream, Step step);
  [[nodiscard]] const StagedStep* FindRemembered(const Stream& stream, Step step) const;

  void Touch(const StagedStep& staged);
  // See budget/reckoning.h for the other sums over steps.
  void PromiseMetadata(StagedStep& staged, std::uint64_t bytes);
  // These keep the node's sums in step.
  void GrowShare(StagedStep& staged, NodeId node, std::uint64_t bytes);
  void SetShare(StagedStep& staged, NodeId node, const Share& share);
  void DropShares(StagedStep& staged);
  // Once for each step: when it is sent to flash, or is read from a snapshot.
  void CountFlashDue(const StagedStep& staged);
};

}  // namespace sluice::core

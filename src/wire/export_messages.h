// What an export or an import asks of its gateway, besides commands.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/era.h"
#include "protocol/claim_commands.h"
#include "protocol/history_commands.h"
#include "protocol/import_commands.h"

namespace sluice::wire {

// The ledger's format in which this release decodes a stream's record.
inline constexpr std::byte kRecordFormat{7};

// Answered at once by a StreamImage, which has all that was committed before.
struct ReadStream {
  std::string stream;          // If it is empty, the image has only its lists of streams.
  std::optional<Step> only{};  // Asks for that step alone, without releases or the record.
  core::Landmark seen{};
  std::optional<std::uint8_t> dormant_page{};  // With no stream: asks for that page alone.
  std::optional<Step> consumed_from{};         // Asks for `first_consumed`.
  bool with_losses = false;
  std::optional<core::Attempt> rewinds_since{};  // Asks for `first_discarded`.
};

struct StepImage {
  Step step = 0;
  core::Epoch put_in = 0;
  Generation generation{};
  std::uint64_t fingerprint = 0;  // As in Opened.
  bool has_room = false;
  bool has_puts = false;
  bool complete = false;
  std::uint64_t written_bytes = 0;
  std::vector<core::GroupReleases> releases{};
  bool is_imported = false;
  bool awaits_subscriber = false;
  bool is_of_origin = false;  // As core::ComesByImport says.
  bool is_lost = false;
  bool is_in_doubt = false;
};

struct ClaimImage {
  std::string group;
  core::GroupClaim claim;
};

// One stream at one entry of the log.
// Numbers that nothing has replaced since a loss.
struct LostSteps {
  Step first = 0;
  Step last = 0;
  bool is_sure = false;  // Otherwise the last was lost if it was put, and so may others have been.
};

struct StreamImage {
  core::Epoch epoch = 0;
  core::Landmark landmark;
  bool has_passed = false;  // The landmark that was `seen`.
  Bytes record{};           // See core/streams/portable.h. Empty if the stream is unused.
  std::vector<StepImage> steps{};
  bool has_live_writer = false;
  bool calls_writers = false;       // See core::CallWriters. The leader has yet to answer,
  bool writers_are_silent = false;  // or it has heard none, and nothing has been written since.
  // If the one step that was asked for is of the export that began the stream: as in StreamOrigin.
  std::uint64_t import_source = 0;
  Step imported_to = 0;
  std::vector<std::string> unlisted{};  // The dormant streams that owe news or have subscribers.
  Step end = 0;                         // One past its highest step, live or freed.
  Token rewound_by{};                   // Of its last rewind, while that is remembered.
  std::optional<Digest> declared{};     // Of the `only` step unless discarded. Zero if forgotten.
  Bytes mark{};                         // See core::Mark.
  // If an import has brought the record since the last salvage: as in StreamOrigin.
  std::optional<core::Epoch> origin_epoch{};
  std::uint64_t origin_source = 0;
  std::optional<Step> written_from{};  // As in core::Beginning.
  std::vector<ClaimImage> claims{};
  LogIndex index = 0;
  core::Attempt attempt_at_salvage = 0;
  bool awaits_writer = false;  // None has gone on since a salvage put the stream in doubt.
  std::optional<core::Epoch> earlier_origin{};  // As `origin_epoch`, from before the last salvage.
  std::optional<Step> read_to{};  // If known: no group has opened or released a step from here on.
  Step owed_end = 0;              // As in ImportStream.
  std::vector<std::string> awake{};  // All the streams that are not dormant.
  std::vector<std::uint8_t> dormant_pages{};
  std::vector<core::DormantAlike> dormant{};  // Of one page, without the `unlisted`.
  std::uint64_t earlier_source = 0;           // Of the `earlier_origin`.
  std::optional<Step> lost_to_observers{};
  std::map<std::string, std::uint64_t> quotas_sized_for{};  // With the lists. See core::SetQuota.
  std::optional<Bytes> parting_note{};                      // See core::Mark.
  std::byte record_format = kRecordFormat;
  std::optional<Step> first_consumed{};  // From there on, that was freed by its readers.
  Bytes lasting_note{};                  // See core::Mark. If `only` was given.
  bool has_reader_in_mpi_job = false;    // See core::Resume.
  std::vector<LostSteps> losses{};
  std::optional<Step> first_discarded{};
  std::vector<FoundingId> given_up{};  // The earlier foundings, if it has the stream from them.
  bool has_learnt = false;  // It was in use when an import came, and so kept its own record.
};

}  // namespace sluice::wire

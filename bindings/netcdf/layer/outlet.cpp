#include "layer/outlet.h"

#include <algorithm>
#include <ranges>

#include "client/archive_calls.h"
#include "layer/process.h"
#include "layer/team.h"

namespace sluice::netcdf {

Outlet::Outlet(std::shared_ptr<Channel> channel, std::string id, std::shared_ptr<StubFile> file,
               bool is_elsewhere)
    : channel_(std::move(channel)),
      id_(std::move(id)),
      file_(std::move(file)),
      is_elsewhere_(is_elsewhere),
      was_rewound_(channel_->was_rewound()),
      standing_(channel_->standing()) {}

Result<std::shared_ptr<Outlet>> Outlet::Of(std::shared_ptr<Channel> channel, const Stub& stub,
                                           std::shared_ptr<StubFile> file, bool is_elsewhere) {
  const std::optional<Stamp> stamp =
      !stub.stamp && stub.has_old_records ? channel->notes().NewestOldOf(stub.id) : stub.stamp;
  std::shared_ptr<Outlet> outlet(
      new Outlet(std::move(channel), stub.id, std::move(file), is_elsewhere));
  return (stamp ? outlet->Find(*stamp) : Status()).map([&] { return std::move(outlet); });
}

Status Outlet::Find(const Stamp& stamp) {
  const Notes& notes = channel_->notes();
  const std::optional<std::uint32_t> leg = notes.PlaceOfLeg(stamp.leg);
  if (!leg) {
    return Fail(
        Code::kConflict,
        "the notes in {} are older than its stub, or of another run. Put back those that go "
        "with it, or have the program create a new file",
        Quoted(channel_->address().notes_folder.native()));
  }
  stamp_ = stamp;
  stamped_leg_ = *leg;

  // All copies of a stub share the skeleton, which has what the newest does.
  const Stamp newest = notes.NewestOf(id_).value_or(stamp);
  const bool only_reads = channel_->address().role == Address::Role::kReader;
  if (!IsWithinStamp(notes.PlaceOfLeg(newest.leg).value_or(0), newest.step) &&
      (newest.fixed_values != stamp.fixed_values ||
       (only_reads && newest.definitions != stamp.definitions))) {
    return Fail(
        Code::kConflict,
        "it is an old copy of a stub, whose file's definitions or fixed values have changed "
        "since. Use the newest stub, or the archive");
  }

  const Note* const last = LastNote();
  const Step own_end = last != nullptr ? last->step + 1 : stamp.first_step();
  const Note* const next = own_end < standing_.end ? notes.Find(own_end) : nullptr;
  if (own_end <= stamp.step && next != nullptr && next->file == id_) replaced_from_ = own_end;
  // A rewind shortens the file at its own path. A copy keeps its length, and fails where it must.
  const auto has_cut = [&](const Leg& later) { return later.stands_to <= stamp.step; };
  const bool was_cut = standing_.rewound_from <= stamp.step ||
                       std::ranges::any_of(std::span(notes.legs()).subspan(*leg + 1), has_cut);
  if (replaced_from_ || (is_elsewhere_ && was_cut)) {
    extent_ = {stamp.first_step(), stamp.records};
  } else if (last != nullptr) {
    extent_ = {stamp.first_step(), last->step + 1 - stamp.first_step()};
  }
  return {};
}

bool Outlet::IsWithinStamp(std::uint32_t leg, Step step) const {
  return stamp_ && std::pair(leg, step) <= std::pair(stamped_leg_, stamp_->step);
}

// Its fingerprint tells its values from whatever has taken their place.
bool Outlet::OutlastsRewinds(const Note& note) const {
  return is_elsewhere_ && note.fingerprint != 0 && note.is_sealed();
}

const Note* Outlet::NoteAt(Step step) const {
  const Note* const note = channel_->notes().Find(step);
  if (note == nullptr) return nullptr;
  // A first record that was passed over is the last file's last.
  if (note->file != id_ && (!stamp_ || step != stamp_->first_step())) return nullptr;
  if (has_begun_ && note->file == id_) return note;
  const bool holds =
      step < standing_.end || (step >= standing_.rewound_from && OutlastsRewinds(*note));
  return holds && IsWithinStamp(note->leg, step) ? note : nullptr;
}

const Note* Outlet::LastNote() const {
  if (!stamp_) return nullptr;
  for (const Note& note : channel_->notes().Before(stamp_->step + 1) | std::views::reverse) {
    if (note.step < stamp_->first_step()) break;
    if (NoteAt(note.step) != nullptr) return &note;
  }
  return nullptr;
}

Status Outlet::CheckStands(Step step) {
  const Client* const client = channel_->client();
  const Note* const note = NoteAt(step);
  if (client == nullptr || (note != nullptr && OutlastsRewinds(*note))) return {};
  const auto look = [&](const wire::StreamImage& image) -> Status {
    if (checked_in_ == image.epoch) return {};
    return channel_->Look().map([&](const Sight& sight) {
      const Notes& notes = channel_->notes();
      checked_in_ = image.epoch;
      rewound_from_ = std::min(
          rewound_from_, StandingOf(notes, sight, KinshipOf(notes, sight), "", [](const Note&) {
                           return true;
                         }).rewound_from);
    });
  };
  Status asked;
  const auto ask = [&] {
    const Timeout patience = channel_->process().settings().patience;
    asked = client::ArchiveCalls(*client).Read({stream(), step}, patience).and_then(look);
    return asked.has_value();
  };
  if (!trust_.Holds(ask) || step < rewound_from_) return asked;
  return Fail(Code::kRewound, "step {} of {} has been rewound since the file was opened", step,
              Quoted(stream()));
}

Result<bool> Outlet::EndsWith(const Note& note) {
  const Note* const last = channel_->LastNote();
  if (note.values == Digest() || last == nullptr || last->values != note.values ||
      !HasFixed(note.fixed_values) || !note.time || !last->time ||
      !std::is_eq(OrderOf(*note.time, *last->time))) {
    return false;
  }
  Stamp stamp = channel_->notes().StampFor(note);
  stamp.step = last->step;
  return channel_->CheckArchiveHasAll().and_then([&] { return WriteStamp(stamp); }).map([] {
    return true;
  });
}

Result<Step> Outlet::Begin(Start start) {
  Status sound;
  if (!has_begun_ && replaced_from_ && start.step > replaced_from_) {
    sound =
        Fail(Code::kConflict,
             "it is an old copy of a stub, whose records from {} on, counting from 0, have been "
             "replaced since. Nothing was discarded. Restart from an earlier checkpoint, or put "
             "the newest stub back",
             *replaced_from_ - stamp_.value().first_step());
  }
  if (start.team != nullptr) sound = start.team->Agree(sound);
  // An old copy that is put back has lost its later records, as a real file would have.
  const Note* const later =
      start.step && !has_begun_ ? channel_->notes().Find(*start.step) : nullptr;
  start.overwrites |= later != nullptr && later->file == id_;
  return sound.and_then([&] { return channel_->Begin(start); }).map([&](Step step) {
    if (!std::exchange(has_begun_, true)) begun_at_ = step;
    return step;
  });
}

Status Outlet::Put(Note note, Declaration declaration, std::span<const Source> pieces,
                   bool is_in_doubt) {
  note.is_in_doubt = is_in_doubt;
  // A stub that lagged behind its notes would be taken for an old copy.
  return channel_->MakeWayFor(note.step, is_in_doubt)
      .and_then([&] {
        stamp_ = channel_->notes().StampFor(note);
        return WriteStamp(*stamp_);
      })
      .and_then([&] { return channel_->Put(std::move(note), std::move(declaration), pieces); });
}

Status Outlet::WriteStamp(const Stamp& stamp) {
  is_stamped_ = file_ != nullptr;
  return file_ ? file_->Change([&](Stub& held) { held.stamp = stamp; }) : Status();
}

Result<bool> Outlet::Takes(const std::string& part, const Source& copy) {
  const std::array digests{edges_[part], DigestOf(std::as_bytes(std::span(copy.array))),
                           DigestOf(Packed(copy))};
  edges_[part] = DigestOf(std::as_bytes(std::span(digests)));
  return channel_->Takes(part);
}

Status Outlet::CompareEdges() {
  for (const auto& [part, digest] : std::exchange(edges_, {})) {
    const StepRange steps{begun_at_, stamp_.value().step};
    if (Status same = channel_->CompareEdge(part, steps, digest); !same) return same;
  }
  return {};
}

Status Outlet::Flush() {
  Status stamped =
      std::exchange(is_stamped_, false) ? file_->Sync() : Status();  // While the put travels.
  return channel_->Flush().and_then([&] { return stamped; });
}

}  // namespace sluice::netcdf

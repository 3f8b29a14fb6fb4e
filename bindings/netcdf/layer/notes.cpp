#include "layer/notes.h"

#include <algorithm>
#include <ranges>

#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

// A frame of release 0.6.0 is a bare note, and so begins with a step, which this cannot be.
constexpr std::uint64_t kNoStep = kMaxStep + 1;
constexpr std::size_t kFieldsOfOldNote = 17;

using Framed = std::pair<std::uint64_t, Notes::Entry>;

std::uint64_t NumberOfNames(const Notes::Names& names) { return ChecksumOf(Encode(names)); }

std::optional<Stamp> StampIn(const std::unordered_map<std::string, Stamp>& all,
                             const std::string& file) {
  const auto found = all.find(file);
  return found != all.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace

fs::path Notes::PathOf(const fs::path& folder, const std::string& stream, Rank tile) {
  return folder / fmt::format("{}.{}", FileNameFor(stream), tile);
}

Result<Notes> Notes::Read(fs::path path) {
  Notes notes(std::move(path));
  return notes.Refresh().map([&](bool) { return std::move(notes); });
}

Result<bool> Notes::Refresh() {
  if (remembered_from_) DropFrom(*std::exchange(remembered_from_, std::nullopt));
  // The last frame is read again, since a job's script may have put another file in this one's
  // place.
  const std::uint64_t from = last_at_;
  const Result<Bytes> bytes = ReadBytes(path_, from);
  if (!bytes) return Fail(bytes.error());
  const std::vector<ByteView> frames = FramesOf(*bytes);
  const bool has_read = last_sum_ != 0;
  if (has_read && (frames.empty() || ChecksumOf(frames.front()) != last_sum_)) {
    *this = Notes(path_);
    return Refresh().map([](bool) { return true; });
  }
  for (const ByteView frame : std::span(frames).subspan(has_read ? 1 : 0)) {
    if (Status taken = Take(frame); !taken) return Fail(taken.error());
    last_at_ = from + (frame.data() - bytes->data()) - kFrameHeadBytes;
    last_sum_ = ChecksumOf(frame);
  }
  return std::exchange(length_, from + bytes->size()) != from + bytes->size();
}

Status Notes::Take(ByteView frame) {
  if (Result<Framed> framed = Decode<Framed>(frame); framed && framed->first == kNoStep) {
    std::visit([&](auto& entry) { Apply(std::move(entry)); }, framed->second);
    return {};
  }
  Result<Note> old = DecodeEarlier<Note>(frame, kFieldsOfOldNote);
  if (!old || old->step > kMaxStep)
    return Fail(Code::kSystem, "{} is of a later release", Quoted(path_.native()));
  TakeOld(std::move(*old));
  return {};
}

// That release noted a record again when it was saved, and gave all notes its last leg's epoch.
void Notes::TakeOld(Note note) {
  DropFrom(note.step);
  if (!notes_.empty()) notes_.back().is_saved = true;
  Leg& leg = legs_.front();
  leg.launch = note.launch;
  leg.cluster = std::exchange(note.cluster, {});
  leg.epoch = note.epoch;
  leg.names_archive = true;
  newest_old_[note.file] = StampFor(note);
  Apply(std::move(note));
}

void Notes::Apply(Note note) {
  if (note.step < End()) return;  // Of a process that had lost its turn.
  note.leg = static_cast<std::uint32_t>(legs_.size() - 1);
  newest_[note.file] = StampFor(note);
  reach_ = std::max(reach_, note.step + 1);
  notes_.push_back(std::move(note));
}

void Notes::Apply(Leg leg) {
  DropFrom(leg.stands_to);
  for (Note& note : notes_ | std::views::reverse) {
    if (note.is_sealed()) break;
    note.is_saved = true;
    note.is_in_doubt = false;
  }
  legs_.push_back(std::move(leg));
}

void Notes::Apply(const Saved& saved) {
  const auto note = std::ranges::lower_bound(notes_, saved.step, {}, &Note::step);
  if (note == notes_.end() || note->step != saved.step) return;
  note->is_saved = true;
  note->is_in_doubt = !saved.is_sealed;
  if (saved.fingerprint != 0) note->fingerprint = saved.fingerprint;
}

void Notes::Apply(Names names) {
  const std::uint64_t number = NumberOfNames(names);
  names_[number] = std::move(names);
}

void Notes::DropFrom(Step step) { notes_.resize(Before(step).size()); }

std::span<const Note> Notes::Before(Step step) const {
  return {notes_.begin(), std::ranges::lower_bound(notes_, step, {}, &Note::step)};
}

const Note* Notes::LastBefore(Step step) const {
  const std::span<const Note> before = Before(step);
  return before.empty() ? nullptr : &before.back();
}

const Note* Notes::Find(Step step) const {
  const Note* const found = LastBefore(step + 1);
  return found != nullptr && found->step == step ? found : nullptr;
}

std::optional<std::uint32_t> Notes::PlaceOfLeg(std::uint64_t mark) const {
  const auto found = std::ranges::find(legs_.rbegin(), legs_.rend(), mark, &Leg::mark);
  if (found == legs_.rend()) return std::nullopt;
  return static_cast<std::uint32_t>(legs_.rend() - found - 1);
}

const std::vector<std::string>* Notes::NamesOf(const Note& note) const {
  const auto found = names_.find(note.names);
  return found != names_.end() ? &found->second.all : nullptr;
}

Stamp Notes::StampFor(const Note& note) const {
  return {legs_.back().mark, note.step, note.record + 1, note.definitions, note.fixed_values};
}

std::optional<Stamp> Notes::NewestOf(const std::string& file) const {
  return StampIn(newest_, file);
}

std::optional<Stamp> Notes::NewestOldOf(const std::string& file) const {
  return StampIn(newest_old_, file);
}

std::uint64_t Notes::Name(Names names, std::vector<Entry>& entries) const {
  const std::uint64_t number = NumberOfNames(names);
  if (!names_.contains(number)) entries.emplace_back(std::move(names));
  return number;
}

Status Notes::Append(std::vector<Entry> entries) {
  if (entries.empty()) return {};
  const Result<bool> has_news = Refresh();
  if (!has_news) return Fail(has_news.error());
  if (*has_news) return Fail(Code::kConflict, "another process has gone on with its stream");
  Bytes bytes;
  Bytes last;
  for (const Entry& entry : entries) AppendFrame(last = Encode(Framed{kNoStep, entry}), bytes);
  is_synced_ = false;
  return WriteBytes(path_, bytes, Writing::kAppend).map([&] {
    length_ += bytes.size();
    last_at_ = length_ - last.size() - kFrameHeadBytes;
    last_sum_ = ChecksumOf(last);
    for (Entry& entry : entries) std::visit([&](auto& held) { Apply(std::move(held)); }, entry);
  });
}

Status Notes::Sync() {
  if (is_synced_) return {};
  return SyncFile(path_).map([&] {
    is_synced_ = true;
    if (std::exchange(has_lasting_name_, true)) return;
    wire::SyncNameOf(path_);
    wire::SyncNameOf(path_.parent_path());
  });
}

void Notes::ForgetFrom(Step step) {
  DropFrom(step);
  remembered_from_ = std::min(remembered_from_.value_or(step), step);
}

void Notes::Remember(Note note) {
  ForgetFrom(note.step);
  Apply(std::move(note));
}

}  // namespace sluice::netcdf

#include "layer/notes.h"

#include <algorithm>
#include <ranges>

#include "core/streams/portable.h"
#include "dataset/records.h"

namespace sluice::netcdf {
namespace {

// The lowest step that has been discarded since that epoch.
Step LowestRewound(const core::Epochs& epochs, const wire::StreamImage& image, core::Epoch since) {
  const bool counts_on = core::EraOf(since) == core::EraOf(image.epoch) || image.origin_epoch ||
                         image.earlier_origin || image.attempt_at_salvage > 0;
  const core::Attempt then = counts_on ? std::min(core::AttemptOf(since), epochs.attempt) : 0;
  Step lowest = kMaxStep;
  for (const core::PastRewind& rewind :
       epochs.rewinds | std::views::reverse | std::views::take(epochs.attempt - then)) {
    if (rewind.kind != core::RewindKind::kRestore) lowest = std::min(lowest, rewind.first);
  }
  return lowest;
}

}  // namespace

Result<Notes> Notes::Read(fs::path path) {
  Result<std::vector<Note>> read = ReadItems<Note>(path);
  if (!read) return Fail(read.error());
  Notes notes(std::move(path));
  for (Note& note : *read) {
    notes.DropFrom(note.step);
    if (!notes.notes_.empty()) notes.notes_.back().is_saved = true;
    notes.notes_.push_back(std::move(note));
  }
  return notes;
}

const Note* Notes::Find(Step step) const {
  const auto found = std::ranges::lower_bound(notes_, step, {}, &Note::step);
  return found != notes_.end() && found->step == step ? &*found : nullptr;
}

const Note* Notes::LastOf(const std::string& file) const {
  const auto found = std::ranges::find(notes_.rbegin(), notes_.rend(), file, &Note::file);
  return found != notes_.rend() ? &*found : nullptr;
}

Result<bool> Notes::HaveNamesake(std::string_view cluster, const wire::StreamImage& image) const {
  if (notes_.empty() || notes_.back().cluster == cluster || image.record.empty()) return false;
  const Note& last = notes_.back();
  const auto has_them = [&](const core::Ancestor& exported) {
    return exported.cluster == dataset::ChecksumOfText(last.cluster) &&
           exported.attempt >= core::AttemptOf(last.epoch);
  };
  return core::OpenRecord(image.record).map([&](const core::Stream& stream) {
    if (!stream.ancestors.empty()) return std::ranges::none_of(stream.ancestors, has_them);
    return image.written_from || !image.steps.empty();
  });
}

Status Notes::DropRewound(const wire::StreamImage& image) {
  if (notes_.empty()) return {};
  const Result<core::Stream> stream =
      image.record.empty() ? core::Stream() : core::OpenRecord(image.record);
  if (!stream) return Fail(stream.error());
  DropFrom(LowestRewound(stream->epochs, image, notes_.back().epoch));
  return {};
}

Status Notes::Reconcile(const wire::StreamImage& image) {
  if (Status dropped = DropRewound(image); !dropped || notes_.empty()) return dropped;
  // A tile's own put may be saved while another tile's is missing.
  for (const wire::StepImage& live : image.steps | std::views::reverse) {
    if (!live.complete && live.step + 1 == End()) notes_.pop_back();
  }
  while (!notes_.empty() && notes_.back().is_in_doubt && End() > image.end) notes_.pop_back();
  if (!notes_.empty() && !notes_.back().is_saved && End() > image.end) notes_.pop_back();
  return {};
}

void Notes::DropFrom(Step step) {
  notes_.erase(std::ranges::lower_bound(notes_, step, {}, &Note::step), notes_.end());
}

Status Notes::Rewrite(std::string_view cluster, core::Epoch epoch) {
  for (Note& note : notes_) {
    note.cluster = cluster;
    note.epoch = epoch;
    note.is_saved = true;
    note.is_in_doubt = false;
  }
  return Write(notes_, Writing::kReplace);
}

Status Notes::Append(Note note) {
  return Write({note}, Writing::kAppend).map([&] { notes_.push_back(std::move(note)); });
}

Status Notes::MarkLastSaved() {
  if (notes_.empty() || std::exchange(notes_.back().is_saved, true)) return {};
  return Write({notes_.back()}, Writing::kAppend);
}

Status Notes::Confirm() {
  std::vector<Note> confirmed;
  for (Note& note : notes_) {
    if (!std::exchange(note.is_in_doubt, false)) continue;
    note.is_saved = true;
    confirmed.push_back(note);
  }
  return Write(confirmed, Writing::kAppend);
}

Status Notes::Write(const std::vector<Note>& notes, Writing how) const {
  return path_.empty() ? Status() : WriteItems(path_, notes, how);
}

}  // namespace sluice::netcdf

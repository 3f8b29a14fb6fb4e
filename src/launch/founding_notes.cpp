#include "launch/founding_notes.h"

#include <unistd.h>

#include <charconv>

#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

// A folder that may be written can still be full, or over its quota.
bool HasRoomBeside(std::filesystem::path note) {
  note += ".trial";
  const bool written = wire::WriteText(note, "\n").has_value();
  ::unlink(note.c_str());
  return written;
}

}  // namespace

FoundingNotes::FoundingNotes(const std::filesystem::path& cluster_file, bool is_own,
                             const NodeRecord& record)
    : is_own_(is_own),
      cluster_file_(cluster_file),
      cluster_id_(record.cluster_id),
      founded_file_(wire::FoundedFileFor(cluster_file)) {
  if (is_own) return;
  founded_file_ = wire::FoundedFileFor(cluster_file, record.id);
  ended_file_ = EndedFileOf(record);
}

node::Past FoundingNotes::Recall(const NodeRecord& record, const std::string& run) const {
  const FoundingId noted = wire::ReadFounding(founded_file_, cluster_id_);
  const bool writable = ::access(founded_file_.parent_path().c_str(), W_OK) == 0;
  node::Past past{
      .known = is_own_,
      .would_recall = is_own_ || (writable && (noted != 0 || HasRoomBeside(founded_file_))),
      .foundings = {record.founding, noted},
      // A note that cannot be removed may have outlasted a later run.
      .ended = !is_own_ && writable ? ReadEnd() : wire::FoundingEnd(),
      .has_left = record.has_left,
      .last_served = noted,
      .on_disk = ReadLandmark(),
      .is_new_job = RunOr(run) != run};
  past.foundings.erase(0);
  return past;
}

std::map<FoundingId, wire::NodeAddresses> FoundingNotes::Unlisted(
    const wire::NodeAddresses& listed) const {
  std::map<FoundingId, wire::NodeAddresses> nodes;
  const std::string prefix = wire::FoundedFileFor(cluster_file_).filename().native() + '-';
  for (const std::filesystem::path& note :
       EntriesStartingWith(founded_file_.parent_path(), prefix)) {
    const std::string name = note.filename();
    NodeId node = 0;
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), node);
    if (listed.contains(node) || wire::WasDelisted(note)) continue;
    const auto record = ReadRecordNote(cluster_file_, node);
    if (record && !record->removed)
      nodes[wire::ReadFounding(note, cluster_id_)][node] = record->control;
  }
  return nodes;
}

void FoundingNotes::NoteServing(FoundingId founding, const std::string& run) const {
  if (!is_own_ && ::unlink(ended_file_.c_str()) == 0) wire::SyncNameOf(ended_file_);
  if (wire::ReadFounding(founded_file_, cluster_id_) != founding &&
      !wire::WriteFounding(founded_file_, cluster_id_, founding)) {
    return;
  }
  const auto rewrite = [&](nlohmann::json note) -> Status {
    const bool was_delisted = note.erase("delisted") > 0;
    const bool is_same = std::exchange(note["run"], run) == run && !was_delisted;
    return is_same ? Status() : wire::WriteJson(founded_file_, note);
  };
  if (!is_own_) std::ignore = wire::ReadJson(founded_file_, rewrite, wire::Trust::kOwn);
}

void FoundingNotes::NoteLandmark(FoundingId founding, const core::Landmark& landmark) const {
  const auto rewrite = [&](nlohmann::json note) -> Status {
    if (note.at("founding") != founding) return {};
    note["reign"] = landmark.reign;
    note["on_disk"] = landmark.index;
    return wire::WriteJson(founded_file_, note);
  };
  std::ignore = wire::ReadJson(founded_file_, rewrite, wire::Trust::kOwn);
}

void FoundingNotes::NoteStarts(std::uint64_t starts) const {
  const auto rewrite = [&](nlohmann::json note) -> Status {
    if (note.value("starts", std::uint64_t{0}) == starts) return {};
    note["starts"] = starts;
    return wire::WriteJson(founded_file_, note);
  };
  if (!is_own_) std::ignore = wire::ReadJson(founded_file_, rewrite, wire::Trust::kOwn);
}

std::uint64_t FoundingNotes::StartsOr(std::uint64_t recorded) const {
  const auto interpret = [&](const nlohmann::json& note) -> Result<std::uint64_t> {
    return note.value("starts", recorded);
  };
  const auto noted = wire::ReadJson(founded_file_, interpret, wire::Trust::kOwn);
  return noted.value_or(!noted && noted.error().code == Code::kUnavailable ? 0 : recorded);
}

void FoundingNotes::NoteEnd(const wire::FoundingEnd& end) const {
  if (is_own_) return;
  std::ignore = wire::WriteJson(ended_file_, {{"cluster_id", cluster_id_},
                                              {"founding", end.founding},
                                              {"discarded_steps", end.discarded_steps}});
}

void FoundingNotes::NoteDelisted() const {
  const auto rewrite = [&](nlohmann::json note) -> Status {
    note["delisted"] = true;
    return wire::WriteJson(founded_file_, note);
  };
  if (!is_own_) std::ignore = wire::ReadJson(founded_file_, rewrite, wire::Trust::kOwn);
}

std::string FoundingNotes::RunOr(const std::string& unknown) const {
  const auto interpret = [&](const nlohmann::json& note) -> Result<std::string> {
    return note.value("run", unknown);
  };
  return wire::ReadJson(founded_file_, interpret, wire::Trust::kOwn).value_or(unknown);
}

core::Landmark FoundingNotes::ReadLandmark() const {
  const auto interpret = [&](const nlohmann::json& note) -> Result<core::Landmark> {
    if (note.at("cluster_id") != cluster_id_ || !note.contains("on_disk")) return {};
    const auto index = note.at("on_disk").get<LogIndex>();
    return core::Landmark{
        .reign = note.at("reign").get<std::uint64_t>(), .index = index, .on_disk = index};
  };
  return wire::ReadJson(founded_file_, interpret, wire::Trust::kOwn).value_or(core::Landmark());
}

wire::FoundingEnd FoundingNotes::ReadEnd() const {
  const auto interpret = [&](const nlohmann::json& note) -> Result<wire::FoundingEnd> {
    if (note.at("cluster_id") != cluster_id_) return {};
    return wire::FoundingEnd{note.at("founding").get<FoundingId>(),
                             note.value("discarded_steps", false)};
  };
  return wire::ReadJson(ended_file_, interpret, wire::Trust::kOwn).value_or(wire::FoundingEnd());
}

}  // namespace sluice::launch

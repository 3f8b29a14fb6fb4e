#include "layer/advice.h"

#include <set>

#include "layer/leg_start.h"

namespace sluice::netcdf {
namespace {

struct Sibling {
  std::string stream;
  Notes notes;
  Sight sight;
  Step end = 0;  // Of the notes that hold.
};

// Those that the launches have written which put the stream's steps from `first` on. One that this
// launch has gone on with needs nothing.
std::vector<Sibling> SiblingsOf(const Model& model, const Notes& notes, Step first) {
  std::set<std::string> launches;
  for (const Note& note : std::span(notes.all()).subspan(notes.Before(first).size()))
    launches.insert(note.launch);
  std::vector<Sibling> siblings;
  std::error_code error;
  for (fs::directory_iterator each(model.notes_folder, error); each != end(each);
       each.increment(error)) {
    if (each->path().extension() != ".0") continue;
    Result<Notes> other = Notes::Read(each->path());
    if (!other || other->all().empty() || !launches.contains(other->all().back().launch)) continue;
    std::string stream = other->legs().back().stream;
    if (stream.empty() || stream == model.stream) continue;
    Result<Sight> sight =
        Sight::Of(model.client, model.settings.cluster, stream, model.settings.patience);
    const Kinship kinship = sight ? KinshipOf(*other, *sight) : Kinship::kStranger;
    if (kinship == Kinship::kStranger) continue;
    const Step end = StandingOf(*other, *sight, kinship, "", [](const Note&) { return true; }).end;
    siblings.push_back({std::move(stream), std::move(*other), std::move(*sight), end});
  }
  std::ranges::sort(siblings, {}, &Sibling::stream);
  return siblings;
}

std::string RewindLine(const std::string& stream, Step step) {
  return fmt::format("\nsluice rewind {} {}", ShellWord(stream), step);
}

}  // namespace

std::string RewindsOfOthers(const Model& model, const Notes& notes, const Time& time) {
  const Note* const repeated = FirstNotBefore(notes.all(), time);
  if (repeated == nullptr) return {};
  std::string lines;
  for (const Sibling& other : SiblingsOf(model, notes, repeated->step)) {
    if (const Note* const first = FirstNotBefore(other.notes.Before(other.end), time))
      lines += RewindLine(other.stream, first->step);
  }
  if (lines.empty()) return {};
  return "\nThe model's other streams have reached that time too, and need:" + lines;
}

Error RefusalForGap(const ArchiveCheck& check, const ArchiveCheck::Gap& gap, const Model& model) {
  const Note& lost = *check.notes.Find(gap.lacking.front());
  const std::vector<Sibling> siblings = SiblingsOf(model, check.notes, lost.step);
  // The model must go back to before the first record that any of its archives lacks.
  std::optional<Time> earliest = lost.time;
  Step accepted = gap.lacking.back() + 1;
  std::vector<Step> firsts_lost;
  for (const Sibling& other : siblings) {
    const std::vector<Step> lacking =
        ArchiveCheck::Of(other.stream, other.notes.legs().back().archive, model.settings,
                         other.notes, other.sight)
            .map([&](const ArchiveCheck& its) { return its.GapBefore(other.end).lacking; })
            .value_or(std::vector<Step>());
    firsts_lost.push_back(lacking.empty() ? kMaxStep : lacking.front());
    if (lacking.empty()) continue;
    accepted = std::max(accepted, lacking.back() + 1);
    const std::optional<Time>& time = other.notes.Find(lacking.front())->time;
    if (time && earliest && std::is_lt(OrderOf(*time, *earliest))) earliest = time;
  }
  const auto line_for = [&](const std::string& stream, std::span<const Note> notes, Step first) {
    if (const Note* const later = earliest ? FirstNotBefore(notes, *earliest) : nullptr)
      first = std::min(first, later->step);
    return first == kMaxStep ? std::string() : RewindLine(stream, first);
  };
  std::string lines = line_for(check.stream, check.notes.all(), lost.step);
  for (std::size_t place = 0; place < siblings.size(); ++place) {
    const Sibling& other = siblings[place];
    lines += line_for(other.stream, other.notes.Before(other.end), firsts_lost[place]);
  }
  return {
      Code::kConflict,
      fmt::format("it would leave a gap in the archive {}, which lacks {} of the model's "
                  "records, from step {} to step {}, and cannot get them from this cluster. "
                  "Nothing was discarded. If they were exported, import them first. To do "
                  "without them, add --accept-missed-before {} to --archive-options. To compute "
                  "them again, restart from a checkpoint before {}{}, after:{}",
                  Quoted(check.store.native()), gap.lacking.size(), lost.step, gap.lacking.back(),
                  accepted, earliest ? fmt::format("the time {}", earliest->value()) : "them",
                  siblings.empty() ? "" : ", with --replace in --archive-options", lines)};
}

}  // namespace sluice::netcdf

// Sends the records that dead programs were holding on disk, by opening and closing their files.
// `sluice run` has this done before and after its command. It needs no netCDF library.
// After a success, the records that were withheld are delivered too.
#include <ranges>

#include "entry.h"
#include "layer/file.h"
#include "settings/own_folder.h"

namespace sluice::netcdf {
namespace {

// The real one stays as the program left it.
class HeldSkeleton final : public Skeleton {
 public:
  explicit HeldSkeleton(HeldRecord::Contents contents) : contents_(std::move(contents)) {}

  Result<Header> Describe() override { return contents_.state.header; }
  Status Load(std::size_t id, const Variable& variable, const Box& /*all*/, ByteSpan to) override {
    FillWith(variable.fill, to);
    if (const Bytes& values = contents_.values[id]; values.size() == to.size())
      std::ranges::copy(values, to.begin());
    return {};
  }
  Status Store(std::size_t, const Variable&, const Box&, ByteView) override { return {}; }
  Status Sync() override { return {}; }

 private:
  HeldRecord::Contents contents_;
};

struct Orphan {
  fs::path path;
  HeldRecord::State state;

  // The same for all tiles of a record.
  [[nodiscard]] std::string Group() const {
    if (!state.header.record_dimension) return path;
    const fs::path file = JoinedPath(state.path);
    return state.launch + (JoinedFolder(file.parent_path()) / file.filename()).native();
  }
};

// None if its program is alive.
Result<std::optional<HeldRecord::Contents>> ReadIfOrphan(const fs::path& path) {
  Result<std::optional<HeldRecord>> held = HeldRecord::Take(path, false);
  if (!held) return Fail(held.error());
  if (!*held) return std::nullopt;
  return (*held)->Read().map(
      [](HeldRecord::Contents all) { return std::optional(std::move(all)); });
}

void Discard(const Orphan& orphan) {
  std::error_code tried_again_later;
  fs::remove(orphan.path, tried_again_later);
}

Status Deliver(Process& process, const Orphan& orphan) {
  const fs::path path = orphan.state.path;
  if (process.settings().RuleFor(path) == nullptr) return {};
  std::error_code error;
  const bool is_gone = !fs::exists(path, error) && !error;
  Result<std::optional<Place>> place = Place::Of(process, path, Place::Access::kChange);
  if (!place) return Fail(place.error());
  const bool is_replaced = *place && (*place)->stub().id != orphan.path.filename();
  if ((!*place || is_replaced) && orphan.state.launch == process.settings().launch) {
    return Fail(Code::kConflict,
                "that file has been moved, deleted or replaced. Leave it until the launch ends");
  }
  if (is_gone || is_replaced) Discard(orphan);
  if (!*place || is_gone || is_replaced) return {};
  Result<std::optional<HeldRecord::Contents>> contents = ReadIfOrphan(orphan.path);
  if (!contents) return Fail(contents.error());
  if (!*contents) return {};
  if (Status ready = (*place)->Prepare(nullptr); !ready) return ready;
  HeldSkeleton skeleton(std::move(**contents));
  File file(std::move(**place), skeleton, nullptr);
  const Status sent = file.Begin().and_then([&] { return file.Close(Trouble::kNone); });
  file.place().NoteClosed();
  return sent;
}

bool IsAnotherRunningLaunch(const Process& process, const std::string& launch) {
  return launch != process.settings().launch &&
         LaunchFolder(process.folder().path().parent_path() / ("launch-" + launch)).IsRunning();
}

// Gives whether nothing has failed.
Result<bool> DeliverAll(Process& process, bool has_succeeded) {
  const fs::path folder = HeldFolder(process.settings());
  if (Status own = CheckOwn(folder); !own) return Fail(own.error());
  std::vector<Orphan> orphans;
  std::map<std::string, std::size_t> most_variables;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    Result<std::optional<HeldRecord::Contents>> contents = ReadIfOrphan(entry.path());
    if (!contents) return Fail(contents.error());
    if (!*contents) continue;
    // Its own launch, or a restart, may yet give records to a file that has none.
    if (const HeldRecord::State& state = (*contents)->state;
        state.is_whole && !state.header.record_dimension &&
        (!has_succeeded || IsAnotherRunningLaunch(process, state.launch))) {
      continue;
    }
    const Orphan& orphan =
        orphans.emplace_back(Orphan{entry.path(), std::move((*contents)->state)});
    std::size_t& most = most_variables[orphan.Group()];
    most = std::max(most, orphan.state.header.variables.size());
  }
  std::ranges::sort(orphans, {}, [](const Orphan& orphan) { return orphan.state.saved_at; });
  bool is_sound = true;
  for (const Orphan& orphan : orphans) {
    // Its program died while it was still writing that record.
    if (!orphan.state.is_whole ||
        orphan.state.header.variables.size() < most_variables[orphan.Group()]) {
      Discard(orphan);
      continue;
    }
    const Status sent = Deliver(process, orphan);
    if (sent) continue;
    // This launch's own program would have been refused alike.
    const bool is_refused =
        sent.error().code == Code::kConflict && orphan.state.launch == process.settings().launch;
    if (is_refused) Discard(orphan);
    is_sound = false;
    Say(fmt::format("the record that was held for {} cannot be sent: {}{}",
                    Quoted(orphan.state.path), sent.error().message,
                    is_refused ? ""
                               : fmt::format(". The next launch tries again. To give it up: rm {}",
                                             ShellWord(orphan.path.native()))));
    if (sent.error().code != Code::kConflict) break;
  }
  return is_sound;
}

}  // namespace
}  // namespace sluice::netcdf

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" SLUICE_API bool sluice_netcdf_deliver(bool has_succeeded) {
  using namespace sluice;
  const Result<netcdf::Process*> process = netcdf::Process::This();
  if (!process || *process == nullptr) return false;
  (*process)->LimitPatience(kDefaultTimeout);  // The job may be ending, and its cluster with it.
  const Status sealed = has_succeeded ? netcdf::DeliverAllWithheld(**process) : Status();
  if (!sealed) netcdf::Say(sealed.error().message);
  const Result<bool> is_sound = netcdf::DeliverAll(**process, has_succeeded);
  if (!is_sound) netcdf::Say(is_sound.error().message);
  (*process)->End(true);
  return sealed && is_sound.value_or(false);
}

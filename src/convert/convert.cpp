#include "convert/convert.h"

#include <thread>

#include "archive/files.h"
#include "archive/series/follow.h"
#include "archive/series/onlooker.h"
#include "base/text.h"
#include "convert/outputs.h"
#include "launch/data_folder.h"

namespace sluice::convert {
namespace {

using Clock = std::chrono::steady_clock;

class Conversion {
 public:
  Conversion(const Libraries& libraries, const Choices& choices, const archive::Options& options)
      : choices_(choices), options_(options), outputs_(libraries, choices, options) {}

  // An end from before the start may be that of the last job, whose successor is about to begin.
  Status Follow() {
    const std::uint64_t earlier_end = Touched(archive::EndFileOf);
    if (earlier_end != 0) {
      if (Status updated = Update(/*is_last=*/true); !updated) return updated;
      options_.tell("The archive's stream had ended. Waiting, in case it goes on: see --wait");
    }
    std::uint64_t touched = 0;
    for (Instant seen_at_work = Clock::now();;) {
      if (const std::uint64_t now = Touched(archive::LockFileOf);
          now != std::exchange(touched, now))
        seen_at_work = Clock::now();
      const bool is_deserted =
          Clock::now() - seen_at_work > std::max<Duration>(options_.patience, 2s);
      const std::uint64_t end = Touched(archive::EndFileOf);
      if (end != 0 && (end != earlier_end || is_deserted)) return Finish();
      if (is_deserted) return Finish().and_then([&] { return Deserted(); });
      const Instant start = Clock::now();
      if (archive::IsArchive(choices_.archive) && !(loaded_ && loaded_->IsCurrent())) {
        if (Status updated = Update(/*is_last=*/false); !updated) return updated;
      }
      // A long archive takes a while to load.
      std::this_thread::sleep_for(std::clamp<Duration>(4 * (Clock::now() - start), 200ms, 5s));
    }
  }

  Status Finish() {
    if (!archive::IsArchive(choices_.archive))
      return Fail(Code::kInvalidArgument, "{} is no archive", Quoted(choices_.archive.native()));
    return Update(/*is_last=*/true).and_then([&]() -> Status {
      if (!loaded_->rows.empty()) return {};
      return Fail(Code::kNotYet, "{} has no rows", Quoted(choices_.archive.native()));
    });
  }

 private:
  [[nodiscard]] std::uint64_t Touched(auto file_of) const {
    return archive::LastTouched(file_of(choices_.archive));
  }

  [[nodiscard]] Status Deserted() const {
    return Fail(Code::kUnavailable,
                "no archive is at work in {}, and none has seen its stream end. The files have all "
                "its rows so far",
                Quoted(choices_.archive.native()));
  }

  // A running archive may take rows back, or change how it stores them, while they are read.
  Status Update(bool is_last) {
    for (;;) {
      auto rows = loaded_
                      ? loaded_->Reload()
                      : dataset::ArchivedRows::Load(choices_.archive, archive::DescribeOldArchive);
      if (!rows) return Fail(rows.error());
      loaded_ = std::make_shared<const dataset::ArchivedRows>(std::move(*rows));
      Status status = launch::CreateFolders(choices_.to.parent_path()).and_then([&] {
        return outputs_.Update(loaded_, is_last);
      });
      const Code code = status ? Code::kSystem : status.error().code;
      if (code == Code::kRewound) continue;
      if (code != Code::kConflict && code != Code::kDataLost) return status;
      const auto now = loaded_->Reload();
      if (!now || now->shown == loaded_->shown) return status;
    }
  }

  const Choices& choices_;
  const archive::Options& options_;
  Outputs outputs_;
  std::shared_ptr<const dataset::ArchivedRows> loaded_;
};

Status CheckPlace(const Choices& choices) {
  namespace fs = std::filesystem;
  std::error_code unknown;
  if (!choices.to.has_filename() || (!choices.per && fs::is_directory(choices.to, unknown))) {
    return Fail(Code::kInvalidArgument, "{} is a folder: give --to a file's name, such as {}",
                Quoted(choices.to.native()), Quoted((choices.to / "ocean.nc").native()));
  }
  const fs::path within =
      fs::relative(choices.to.parent_path(), fs::absolute(choices.archive), unknown);
  if (within.empty() || *within.begin() == "..") return {};
  return Fail(Code::kInvalidArgument,
              "{} lies in the archive, which only `sluice archive` may change",
              Quoted(choices.to.native()));
}

}  // namespace

Status Convert(const Choices& choices, const archive::Options& options) {
  Choices spelt = choices;
  // netCDF would take some relative names for URLs.
  spelt.to = std::filesystem::absolute(choices.to);
  return CheckPlace(spelt).and_then(Libraries::Load).and_then([&](const Libraries* libraries) {
    Conversion conversion(*libraries, spelt, options);
    return choices.follow ? conversion.Follow() : conversion.Finish();
  });
}

}  // namespace sluice::convert

// An archive's folder, as part 0 keeps it.
//
// Rows are written first, then logged, and then shown. They are taken out of the log first, then
// hidden, and only then overwritten. So whenever the process ends, readers see only whole rows, and
// Recover can make all else agree with the log.
#pragma once

#include "archive/series/publisher.h"
#include "archive/series/share.h"

namespace sluice::archive {

class SeriesStore {
 public:
  struct Context {
    const std::filesystem::path& folder;
    const Options& options;
    const Connected& connected;
    Orders& orders;
    Crew& crew;
    std::optional<std::size_t> restart_points;
  };

  explicit SeriesStore(const Context& context);

  // Begins an archive in an empty folder, or goes on with one of that recipe.
  [[nodiscard]] Status Open(const Recipe& recipe);
  // After any other call has failed, this must succeed before the next.
  [[nodiscard]] Status Recover();

  [[nodiscard]] const Catalog& catalog() const { return catalog_; }
  [[nodiscard]] const StepLog& log() const { return log_; }

  // The steps are in order, and later than all that it has. They are on the disk when it succeeds.
  [[nodiscard]] Status Append(std::deque<SourceStep>& steps);
  // Shows the last period, though it is short. It is hidden again if more of its steps come.
  [[nodiscard]] Status EndPeriod();
  // Removes that step and all later ones.
  [[nodiscard]] Status TakeBack(Step first);
  // Unless the stream `may_continue` the log's steps, its rewinds will spare them.
  [[nodiscard]] Status MeetStream(StepLog::Source source, bool may_continue);
  // Without `replace`, it fails and changes nothing if it would take back an unproven step.
  [[nodiscard]] Status MeetRewind(Step first, core::Attempt attempt, bool replace);

 private:
  using Additions = std::vector<StepLog::Addition>;

  [[nodiscard]] Status Create(const Recipe& recipe);
  [[nodiscard]] Status Begin(const SourceStep& first);
  [[nodiscard]] Result<Additions> Admit(std::deque<SourceStep>& steps);
  [[nodiscard]] Status MakeFolders(std::span<const Series> added,
                                   const std::map<std::string, Bytes>& coordinates) const;
  [[nodiscard]] Status ReopenPeriod(Step next);
  [[nodiscard]] Round Plan(const std::deque<SourceStep>& steps, Additions& additions) const;
  [[nodiscard]] Status Write(const Round& round, std::deque<SourceStep>& steps,
                             const Additions& additions);
  void TellShortPeriods(const Round& round) const;
  [[nodiscard]] Status KeepOnly(std::size_t steps);
  [[nodiscard]] Status DropArrays(std::span<const Series> dropped);
  [[nodiscard]] Status DeleteVoidChunks() const;
  [[nodiscard]] Status TidySums() const;

  const Context context_;
  const std::filesystem::path& folder_;
  Catalog catalog_;
  StepLog log_;
  Publisher publisher_;
  std::optional<Share> share_;
};

}  // namespace sluice::archive

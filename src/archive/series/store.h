// An archive's folder, as part 0 keeps it.
//
// Rows are written first, then logged, and then shown. They are set aside first, then taken out of
// the log, then hidden, and only then overwritten. So whenever the process ends, readers see only
// whole rows, and Recover can make all else agree with the log.
#pragma once

#include "archive/series/publisher.h"
#include "archive/series/ruling.h"
#include "archive/series/share.h"

namespace sluice::archive {

class SeriesStore {
 public:
  struct Context {
    const std::filesystem::path& folder;
    std::uint64_t id;  // As in Catalog.
    const Options& options;
    Orders& orders;
    Crew& crew;
    std::optional<std::size_t> restart_points;
    bool exact_integers = false;
  };

  // The ruling's fresh steps.
  struct Arrival {
    std::deque<SourceStep>& steps;
    const Ruling& ruling;
    const StreamView& view;
    const Client& client;
  };

  explicit SeriesStore(const Context& context);

  // Reads what the folder has, and changes nothing. Fails if it has steps of another recipe.
  [[nodiscard]] Status Load(const Recipe& recipe);
  // After Load: begins an archive in an empty folder, or goes on with the one that is there.
  [[nodiscard]] Status Open();
  // After any other call has failed, this must succeed before the next.
  [[nodiscard]] Status Recover();

  [[nodiscard]] const Catalog& catalog() const { return catalog_; }
  [[nodiscard]] const StepLog& log() const { return log_; }

  // Does what of a ruling waits for no step.
  [[nodiscard]] Status Obey(const Ruling& ruling);
  // Does the rest, unless the first step does not fit. The steps are on the disk when it succeeds.
  [[nodiscard]] Status Append(const Arrival& arrival);
  // Shows the last period, though it is short. It is hidden again if more of its steps come. All
  // that readers see is on the disk afterwards.
  [[nodiscard]] Status Finish();

 private:
  using Additions = std::vector<StepLog::Addition>;

  [[nodiscard]] Status MakeWay(const Arrival& arrival);
  void Begin(const SourceStep& first, const StreamView& view);
  [[nodiscard]] Result<Additions> Admit(const Arrival& arrival);
  [[nodiscard]] Status MakeFolders(std::span<const Series> added, const Arrival& arrival) const;
  [[nodiscard]] Status ReopenPeriod(const LoggedStep& next);
  [[nodiscard]] Round Plan(const Arrival& arrival, Additions& additions) const;
  [[nodiscard]] Status Write(Round round, std::deque<SourceStep>& steps,
                             const Additions& additions);
  void TellShortPeriods(const Round& round) const;
  // Before they are shown, or as soon as they are known to be wrong.
  [[nodiscard]] Status MaskWrongRows();
  [[nodiscard]] Status ShowMasks();
  // Sets that step and all later ones aside.
  [[nodiscard]] Status TakeBack(Step first);
  [[nodiscard]] Status ShortenToSums(std::size_t steps, std::uint64_t rows);
  [[nodiscard]] Status KeepOnly(std::size_t steps);
  [[nodiscard]] Status DropArrays(std::span<const Series> dropped);
  [[nodiscard]] Status DeleteVoidChunks() const;
  [[nodiscard]] Status TidySums(std::optional<std::size_t> restart_points) const;

  const Context context_;
  const std::filesystem::path& folder_;
  bool is_new_ = false;
  Catalog catalog_;
  StepLog log_;
  Publisher publisher_;
  std::optional<Share> share_;
};

}  // namespace sluice::archive

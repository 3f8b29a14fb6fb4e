// One part's share of a round: it reads tiles from the cluster, and writes rows and sums.
#pragma once

#include <mutex>
#include <set>

#include "archive/series/growing_chunk.h"
#include "archive/series/orders.h"
#include "archive/series/source_step.h"
#include "archive/series/tiles.h"

namespace sluice::archive {

class Share {
 public:
  Share(std::filesystem::path archive, Catalog catalog);

  [[nodiscard]] std::uint64_t version() const { return catalog_.version; }

  // `sources` are the round's steps. The share is on the disk when this succeeds. Whatever happens,
  // the rows before the round's stay as they are.
  [[nodiscard]] Status Write(const Round& round, std::deque<SourceStep>& sources, const Part& part,
                             Crew& crew) const;
  // Writes the log's rows in that range as the first of another store, with that of the sums
  // if it is among them. It needs no cluster, and nor does a round without steps.
  [[nodiscard]] Status CopyRows(const StepLog& log, std::uint64_t first_row, std::uint64_t end_row,
                                const std::filesystem::path& store, Crew& crew) const;
  // See masked_rows.h. Each of its chunks is replaced whole or not at all.
  [[nodiscard]] Status MaskRow(const StepLog& log, std::uint64_t row, Crew& crew) const;

 private:
  // One bundle, through some of a round's rows. No two of them touch the same file.
  struct Task {
    std::size_t bundle = 0;
    std::uint64_t first_row = 0;
    std::uint64_t end_row = 0;
  };
  class Pass;

  // Within a store.
  [[nodiscard]] std::filesystem::path ChunkOf(const Tile& tile, std::size_t statistic,
                                              std::uint64_t row) const;
  [[nodiscard]] Status CopyTile(const Tile& tile, std::size_t statistic, const StepLog& log,
                                std::uint64_t first_row, std::uint64_t end_row,
                                const std::filesystem::path& store) const;
  [[nodiscard]] Status MaskTile(const Tile& tile, std::size_t statistic, const StepLog& log,
                                std::uint64_t row) const;
  [[nodiscard]] std::vector<Task> TasksOf(const Round& round, const Part& part) const;

  std::filesystem::path archive_;
  Catalog catalog_;
  std::vector<Bundle> bundles_;
  std::vector<std::optional<TimeScale>> scales_;  // By series.
  // By series, and then by statistic.
  std::vector<std::shared_ptr<const Storage>> storages_;
  std::vector<std::vector<std::shared_ptr<const ChunkForm>>> forms_;
  mutable std::mutex mutex_;
  mutable std::set<std::string> own_chunks_;  // Those that it has written, and that may grow.
};

}  // namespace sluice::archive

// What one rank has of a file that several share.
//
// Small record variables, such as the time, are passed to every rank, since any may write or read
// them. Of the others each rank keeps its own writes, and the ranks only add up how much there is.
// Fixed variables go to the skeleton, from which each rank then reads a block.
#pragma once

#include <set>

#include "layer/scatter.h"
#include "layer/skeleton.h"
#include "layer/small_writes.h"
#include "layer/team.h"

namespace sluice::netcdf {

// When a write takes effect, and whether that is in a call that all ranks make.
struct Timing {
  Ticket ticket = 0;
  bool is_collective = false;
};

class Shares {
 public:
  struct News {
    std::vector<SharedWrite> writes;  // By record, and then in the order in which they stand.
    bool has_fixed = false;
  };
  struct Blocks {
    Digest values;    // It does not depend on the number of ranks.
    Digest by_ranks;  // As 0.6.0 noted it.
  };

  explicit Shares(std::unique_ptr<Team> team) : team_(std::move(team)) {}

  [[nodiscard]] bool IsSpread(const Variable& variable) const;
  [[nodiscard]] const Team& team() const { return *team_; }
  // Of the records that this rank has written since the last Exchange.
  [[nodiscard]] std::uint64_t untold_end() const { return untold_end_; }
  // A rank that has the file to itself then treats all variables as small. It can do so only
  // before its first write to a record.
  void KeepAllWhole() { keeps_all_ = keeps_all_ || (team_->size() == 1 && !has_written_); }
  [[nodiscard]] bool keeps_all() const { return keeps_all_; }

  // `slab` lacks the record axis.
  [[nodiscard]] bool Write(std::uint64_t record, std::size_t id, const Variable& variable,
                           Slab slab, Memory<const std::byte> from, Timing timing);
  // The runs are needed only for MeasureFixed.
  void NoteFixedWrite(std::size_t id, std::vector<Run> runs, Ticket ticket);
  // The writes of that ticket take effect now.
  void Complete(Timing timing);
  void Cancel(Ticket ticket) { posted_.erase(ticket); }
  // This rank's, in their order.
  [[nodiscard]] const std::vector<SharedWrite>& untold_writes() const { return small_writes_; }

  // All from here on but AddPieces and Retire are collective.
  [[nodiscard]] Result<News> Exchange(const Header& header);
  // What all ranks have written of those spread variables.
  [[nodiscard]] std::vector<Portion> Measure(const Header& header, std::uint64_t record,
                                             std::span<const std::size_t> ids);
  // The same for every variable without records, since the file was opened.
  [[nodiscard]] Coverage MeasureFixed(const Header& header);

  // Reads this rank's blocks, and gives digests of all.
  [[nodiscard]] Result<Blocks> LoadBlocks(const Header& header, Skeleton& skeleton);
  // Gives a variable in the skeleton its fill value.
  [[nodiscard]] Status StoreFill(std::size_t id, const Variable& variable,
                                 Skeleton& skeleton) const;
  // Writes the fill value out, for an array whose holes would not read as that.
  void FillHoles(std::uint64_t record, std::size_t id, const Variable& variable);

  // Those of the spread variables. They stay until the second Retire from now.
  [[nodiscard]] Status AddPieces(const Header& header, std::uint64_t record,
                                 std::size_t first_fixed, std::vector<Source>& pieces);
  void Retire(std::uint64_t record);

 private:
  struct Part {
    Scatter scatter;
    bool is_untold = false;
  };
  using Record = std::map<std::size_t, Part>;  // By variable.
  struct Block {
    Box box;
    Bytes values;
  };
  struct Posted {
    std::vector<SharedWrite> small;
    std::set<std::pair<std::uint64_t, std::size_t>> spread;  // Records and variables.
    std::vector<std::pair<std::size_t, std::vector<Run>>> fixed;
  };

  [[nodiscard]] Part& Begun(std::uint64_t record, std::size_t id);
  [[nodiscard]] Part* Find(std::uint64_t record, std::size_t id);
  void NoteUntold(std::uint64_t record, Part& part);
  void NoteUntold(SharedWrite write, bool is_collective);
  [[nodiscard]] Status Tally(const Header& header, std::uint64_t first, std::uint64_t end,
                             std::vector<SharedWrite>& writes);
  [[nodiscard]] Portion OwnPortion(const Variable& variable, std::uint64_t record, std::size_t id);
  [[nodiscard]] std::vector<Portion> Sum(std::span<const Portion> own) const;
  [[nodiscard]] std::vector<Run> Union(const std::vector<Run>& own) const;
  [[nodiscard]] Status SortOutCopies(const Variable& variable, SharedWrite& write);
  [[nodiscard]] Box BlockOf(const Variable& variable) const;

  std::unique_ptr<Team> team_;
  bool keeps_all_ = false;
  bool has_written_ = false;
  std::map<Ticket, Posted> posted_;
  std::vector<SharedWrite> small_writes_;
  bool has_fixed_news_ = false;
  std::map<std::size_t, std::vector<Run>> fixed_runs_;
  std::set<std::uint64_t> untold_records_;  // That have such a Part.
  std::uint64_t untold_end_ = 0;
  std::map<std::uint64_t, Record> open_;
  Record flying_;
  Record spare_;
  std::map<std::size_t, Block> blocks_;
  Plans plans_;
  std::map<std::uint64_t, std::vector<Lattice>> lattices_;  // By Portion::hash.
};

}  // namespace sluice::netcdf

// What one rank has of a file that several share.
//
// Small record variables, such as the time, are passed to every rank, since any may write or read
// them. Of the others each rank keeps its own writes, and the ranks only add up how much there is.
// Fixed variables go to the skeleton, from which each rank then reads a block.
#pragma once

#include <set>

#include "layer/scatter.h"
#include "layer/skeleton.h"
#include "layer/team.h"

namespace sluice::netcdf {

// What some rank has written to one variable in one record.
struct SharedWrite {
  std::uint64_t record = 0;
  std::size_t variable = 0;
  // Of a small variable: the write itself, in the variable's type.
  std::vector<std::size_t> start{};
  std::vector<std::size_t> count{};
  std::vector<std::ptrdiff_t> stride{};
  Bytes values{};
  // Of another: how many elements all ranks have now written.
  std::uint64_t elements = 0;
  bool is_whole = false;
};

class Shares {
 public:
  struct News {
    std::vector<SharedWrite> writes;  // In the order of their records.
    bool has_fixed = false;
  };

  explicit Shares(std::unique_ptr<Team> team) : team_(std::move(team)) {}

  [[nodiscard]] static bool IsSpread(const Variable& variable);
  [[nodiscard]] const Team& team() const { return *team_; }

  // `slab` lacks the record axis.
  [[nodiscard]] bool Write(std::uint64_t record, std::size_t id, const Variable& variable,
                           Slab slab, Memory<const std::byte> from);
  void NoteFixedWrite() { has_fixed_news_ = true; }
  [[nodiscard]] bool HasUntold(std::size_t id) const;

  // These two are collective. The second reads this rank's blocks, and gives a digest of all.
  [[nodiscard]] Result<News> Exchange(const Header& header);
  [[nodiscard]] Result<Digest> LoadBlocks(const Header& header, Skeleton& skeleton);

  // Collective. A step's holes in text read as NUL, so rank 0 writes any other fill value out.
  void FillText(std::uint64_t record, std::size_t id, const Variable& variable);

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

  [[nodiscard]] Status Tally(const Header& header, std::uint64_t first, std::uint64_t end,
                             std::vector<SharedWrite>& writes);
  [[nodiscard]] Status KeepOneCopy(const Variable& variable, SharedWrite& write, std::uint64_t own);
  [[nodiscard]] Scatter* Find(const SharedWrite& write);

  std::unique_ptr<Team> team_;
  std::vector<SharedWrite> small_writes_;
  bool has_fixed_news_ = false;
  std::set<std::uint64_t> untold_records_;
  std::map<std::uint64_t, Record> open_;
  Record flying_;
  Record spare_;
  std::map<std::size_t, Block> blocks_;
  Plans plans_;
};

}  // namespace sluice::netcdf

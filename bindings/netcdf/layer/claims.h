// Several tiles may each have a copy of some values, as a column of tiles has of its longitudes.
// No tile knows which others there are, since those that are all land may be left out. So the
// first to come gives an element, and the others compare theirs with it.
#pragma once

#include <functional>

#include "settings/journal_file.h"
#include "sluice/model.h"

namespace sluice::netcdf {

// In both, `piece` has strides. `box` lies in it.
[[nodiscard]] Bytes Packed(const Source& piece);
[[nodiscard]] Source Within(Source piece, const Box& box);

// Tiles share no communicator. Any may speak, and all get the first word that is put at `path`,
// which must not be empty. A failure stays with its tile, and no tile depends on another's life.
[[nodiscard]] Result<Bytes> WordOfFirstTile(const fs::path& path,
                                            const std::function<Result<Bytes>()>& speak);
// The same for a word that takes much reading. Where locks work, the others wait for it a while.
[[nodiscard]] Result<Bytes> CostlyWordOfFirstTile(const fs::path& path,
                                                  const std::function<Result<Bytes>()>& speak);

// One tile's view of the claims in a folder, which are numbered in the order of their making.
class Claims {
 public:
  Claims(fs::path folder, Rank tile) : folder_(std::move(folder)), tile_(tile) {}

  // Adds to `pieces` the parts of `copies` that this tile gives. They are the same for a repeat.
  [[nodiscard]] Status Add(std::span<const Source> copies, std::vector<Source>& pieces);

 private:
  struct Part {
    std::string array;
    Box box;
    Bytes values;
  };
  struct Claim {
    Rank tile = 0;
    std::vector<Part> parts{};
  };

  [[nodiscard]] std::vector<Source> Unclaimed(std::span<const Source> copies) const;
  [[nodiscard]] Status ClaimTheRest(std::span<const Source> copies);
  [[nodiscard]] Status Compare(const Source& copy, const Part& part, Rank claimant) const;

  fs::path folder_;
  Rank tile_;
  std::vector<Claim> known_;
};

}  // namespace sluice::netcdf

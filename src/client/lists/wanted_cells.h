// The cells that a get touches, which are all that it needs to know of the step's index lists.
#pragma once

#include <map>

#include "client/pieces/pieces.h"
#include "directory/cells.h"

namespace sluice::client {

class WantedCells {
 public:
  using Sets = std::vector<std::pair<directory::Numbering, directory::Cells>>;

  // The pieces are checked, and not empty. They and the numberings outlive this.
  WantedCells(const directory::Numberings& numberings, std::span<const Numbered<Target>> pieces);

  // The same for gets of other levels or arrays at the same cells. It takes no walk over a list.
  [[nodiscard]] Digest Name() const;
  // With the cells of `others`, and perhaps with more, where that is much simpler.
  [[nodiscard]] Sets Find(const directory::Excerpts& others = {}) const;

 private:
  struct Want {
    const directory::Numbering* numbering = nullptr;
    const Target* piece = nullptr;
  };
  std::map<Digest, Want> wants_;
};

}  // namespace sluice::client

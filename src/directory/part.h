// A share or a band of a directory, and how each is made.
#pragma once

#include <map>
#include <set>

#include "directory/cell_index.h"
#include "directory/enquiry.h"

namespace sluice::directory {

[[nodiscard]] inline std::uint32_t ShareOf(const Digest& layout, std::uint32_t shares) {
  return layout.high % shares;
}

// Where the tables of a share are stored.
struct ShareSources {
  struct Put {
    Digest layout;
    core::Patch listing;
    Placement placement;
    std::uint64_t start = 0;  // Of the put, in that.
  };
  Generation generation{};
  bool on_flash = false;
  std::vector<ArraySpec> arrays{};  // Only their types and shapes.
  std::vector<Put> puts{};
};

class Part {
 public:
  // `make_room` is called whenever bytes() has grown, and its error ends the making.
  explicit Part(std::function<Status()> make_room) : make_room_(std::move(make_room)) {}

  // One of these two is called, once.
  io::Coroutine<Status> MakeShare(transfer::DataPath& path, ShareSources sources);
  io::Coroutine<Status> MakeBand(transfer::DataPath& path, Subject subject, std::uint32_t band);

  // Once it is made.
  [[nodiscard]] Answer AnswerTo(const Question& question) const;
  // About what it takes in memory.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  struct Numbered {
    std::set<std::int64_t> arrays;
    CellIndex index;
  };

  io::Coroutine<Status> ReadTables(transfer::DataPath& path, const ShareSources& sources,
                                   std::span<ShareSources::Put> puts);
  io::Coroutine<Status> Gather(const Enquiry& shares, std::uint32_t band, std::uint32_t share);
  [[nodiscard]] Status Add(const Numbering& numbering, const Excerpt& excerpt);
  void Sort();

  std::function<Status()> make_room_;
  std::map<Numbering, Numbered> numbered_;
  std::uint64_t bytes_ = 0;
};

}  // namespace sluice::directory

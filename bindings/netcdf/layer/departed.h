// The records that a file's writer has sent, for a program that reads the file later.
#pragma once

#include <list>
#include <set>

#include "layer/outlet.h"
#include "layer/reading.h"
#include "layer/values.h"

namespace sluice::netcdf {

// They come from an archive that has every step unreduced, or from the cluster. A row or a step is
// read only if it is the very one that the record's note tells of.
class Departed {
 public:
  // Gives the places where a store may be that was written at that path. The empty path stands for
  // that of release 0.6.0's notes.
  using StoresFor = std::function<std::vector<fs::path>(const std::string& noted)>;

  // The outlet's file must have had records.
  Departed(const Outlet& outlet, StoresFor stores_for)
      : outlet_(&outlet), stores_for_(std::move(stores_for)) {}

  // As File::Read. `slab` is of one record, and is read from `count` steps, `every` apart.
  [[nodiscard]] Result<bool> Read(const Header& header, std::size_t id, Step first,
                                  std::size_t count, std::size_t every, Slab slab,
                                  Memory<std::byte> to);

 private:
  struct Supply {
    Supply(const dataset::Dataset& dataset, bool live) : reading(dataset), is_live(live) {}

    Reading reading;
    bool is_live;
    std::map<Step, std::size_t> rows{};  // Only the file's own.
    std::set<std::string> checked{};     // Arrays whose units are the file's.
  };
  // Where one variable of one record is.
  struct Spot {
    Supply* supply = nullptr;
    std::size_t row = 0;
    const std::vector<std::string>* names = nullptr;  // That the variables had then, if known.
  };

  [[nodiscard]] Result<Spot> SpotOf(Step step);
  [[nodiscard]] std::optional<Spot> Known(const Note& note);
  [[nodiscard]] Status Seek(const Note& note);
  [[nodiscard]] Status AddLive(const Note& note, const Sight& sight);
  [[nodiscard]] Status AddArchived(const Note& note, const fs::path& store, const Sight& sight);
  void Add(const dataset::Dataset& dataset, bool is_live,
           const std::function<bool(const Note&, std::uint64_t)>& is_own);
  [[nodiscard]] static Status CheckUnits(const Header& header, std::size_t id, const Spot& spot);
  [[nodiscard]] Result<bool> ReadRows(const Header& header, std::size_t id, const Spot& first,
                                      std::size_t count, std::size_t every, Slab slab,
                                      Memory<std::byte> to);

  const Outlet* outlet_;
  StoresFor stores_for_;
  std::list<Supply> supplies_;  // Those of archives come first.
  Bytes scratch_;
};

}  // namespace sluice::netcdf

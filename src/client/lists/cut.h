// How index lists cut a step up: the tables of all its puts, read and joined, or what the
// directory has of them for some cells.
#pragma once

#include <memory>
#include <vector>

#include "client/lists/table.h"
#include "directory/messages.h"
#include "geometry/selection.h"

namespace sluice::client {

class Cut {
 public:
  struct Put {
    Digest layout;
    Rank participant = 0;
  };
  // Elements that a put holds of each array in a set, one array after the other from `offset`.
  struct Holding {
    std::uint32_t portion = 0;
    std::uint32_t put = 0;
    std::uint32_t set = 0;
    std::uint64_t offset = 0;
  };
  // Which elements those are, as in a TableEntry.
  struct Portion {
    std::uint32_t list = 0;
    std::uint32_t axis = 0;
    std::uint32_t axes = 1;
    Box box;
    std::uint64_t array_bytes = 0;

    // In an array of this shape, and whole along the list's axes.
    [[nodiscard]] Box Bounds(std::span<const std::uint64_t> shape) const;
  };
  // Arrays that are in all the same holdings. A model's hundreds of arrays make a few families.
  struct Family {
    std::uint32_t first_array = 0;
    std::vector<Holding> holdings;  // In order of portion.
    Digest decomposition;           // Equal in the families of a cut that have the same portions.
  };

  explicit Cut(std::shared_ptr<const Schema> schema) : schema_(std::move(schema)) {}

  // `listing` is the last patch of the put's layout. Safe on any input. After an error the cut is
  // of no use.
  [[nodiscard]] Status Add(const Digest& layout, const core::Patch& listing, ByteView table);
  // Call it once, after the last Add.
  void FindFamilies();
  // In place of those two. The cut then knows nothing of other cells. Safe on any input.
  [[nodiscard]] Status Join(const directory::Excerpts& excerpts);

  [[nodiscard]] const Schema& schema() const { return *schema_; }
  [[nodiscard]] const ArraySpec& array(std::uint32_t number) const {
    return schema_->declaration().arrays[number];
  }
  [[nodiscard]] const std::vector<Put>& puts() const { return puts_; }
  [[nodiscard]] const std::vector<Family>& families() const { return families_; }
  // Null if no list has any of the array.
  [[nodiscard]] const Family* FamilyOf(std::uint32_t array) const;
  [[nodiscard]] const Portion& PortionOf(const Holding& holding) const {
    return portions_.values[holding.portion];
  }
  [[nodiscard]] const geometry::Picks& ArraysOf(const Holding& holding) const {
    return sets_.values[holding.set];
  }
  // Lists are kept packed, at about a quarter of the size, and this unpacks one.
  [[nodiscard]] geometry::Selection SelectionOf(const Holding& holding) const;
  // Those that have a family.
  [[nodiscard]] std::vector<std::uint32_t> ListedArrays() const;
  // About what it takes in memory.
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  // Holds equal values once.
  template <class T>
  struct Pool {
    boost::unordered_flat_map<Digest, std::uint32_t> numbers;
    std::vector<T> values;

    // The value's number, and whether it is new.
    std::pair<std::uint32_t, bool> Add(const Digest& name, T value) {
      const auto [place, is_new] = numbers.try_emplace(name, values.size());
      if (is_new) values.push_back(std::move(value));
      return {place->second, is_new};
    }
  };
  struct List {
    Bytes packed;
    Bytes places{};  // In the put's list, packed, unless this is all of it.
  };

  // The entry is of that put, and fits its arrays and the list.
  void AddHolding(const TableEntry& entry, std::uint32_t list, std::uint32_t put,
                  std::uint64_t offset);
  [[nodiscard]] std::uint32_t AddList(List list);
  [[nodiscard]] Status AddExcerpt(const directory::Excerpt& excerpt, Pool<Put>& puts);

  std::shared_ptr<const Schema> schema_;
  std::vector<Put> puts_;
  Pool<List> lists_;
  Pool<geometry::Picks> sets_;
  Pool<Portion> portions_;
  std::vector<std::vector<Holding>> by_set_;
  std::vector<Family> families_;
  std::vector<std::optional<std::uint32_t>> family_of_;  // By array.
  std::uint64_t bytes_ = 0;
};

}  // namespace sluice::client

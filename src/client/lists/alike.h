// Groups the pieces of a call that choose the same elements of different arrays, so that work on
// their geometry is done once for hundreds of arrays.
#pragma once

#include <span>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "client/pieces/pieces.h"
#include "client/pieces/sorted_list.h"

namespace sluice::client {

// Names a few numbers.
class Key {
 public:
  // It starts with the array's shape and element size, what is taken, and the axes of the list.
  template <class P>
  Key(const P& piece, const ArraySpec& array) {
    Add(SizeOf(array.dtype), piece.list ? piece.list.sorted().axes : 0,
        piece.list ? piece.axis : 0);
    AddAll(array.shape).AddAll(piece.box.start).AddAll(piece.box.count).AddAll(piece.every);
  }

  template <class... Numbers>
  Key& Add(Numbers... numbers) {
    (words_.push_back(static_cast<std::uint64_t>(numbers)), ...);
    return *this;
  }
  template <class Numbers>
  Key& AddAll(const Numbers& numbers) {
    Add(numbers.size());
    words_.insert(words_.end(), numbers.begin(), numbers.end());
    return *this;
  }
  [[nodiscard]] Digest digest() const {
    return DigestOf(std::as_bytes(std::span(words_.data(), words_.size())));
  }

 private:
  boost::container::static_vector<std::uint64_t, 7 * kMaxAxes> words_;
};

// `pieces` are in order of array. Each group has pieces with the same key, of different arrays.
template <class P, class KeyOf>
std::vector<std::vector<Numbered<P>>> GroupAlike(std::span<const Numbered<P>> pieces,
                                                 KeyOf key_of) {
  std::vector<std::vector<Numbered<P>>> groups;
  boost::unordered_flat_map<Digest, std::size_t> open;
  for (const Numbered<P>& each : pieces) {
    std::size_t& group = open.try_emplace(key_of(each), groups.size()).first->second;
    if (group == groups.size() || groups[group].back().array == each.array) {
      group = groups.size();
      groups.emplace_back();
    }
    groups[group].push_back(each);
  }
  return groups;
}

template <class P>
geometry::Picks ArraysOf(const std::vector<Numbered<P>>& group) {
  std::vector<std::int64_t> arrays(group.size());
  std::ranges::transform(group, arrays.begin(), &Numbered<P>::array);
  return geometry::Picks(std::move(arrays));
}

}  // namespace sluice::client

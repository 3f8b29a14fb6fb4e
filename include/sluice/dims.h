// A number for each axis of an array.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

namespace sluice {

// Used like a std::vector<std::uint64_t>, to and from which it converts. Up to four axes take no
// allocation, since a step may have hundreds of thousands of boxes.
class Dims {
 public:
  // NOLINTBEGIN(readability-identifier-naming, *-explicit-*, *-avoid-c-arrays): as std::vector
  using value_type = std::uint64_t;
  using iterator = value_type*;
  using const_iterator = const value_type*;

  Dims() = default;
  explicit Dims(std::size_t axes, value_type value = 0) { resize(axes, value); }
  template <std::forward_iterator Iterator>
  Dims(Iterator first, Iterator last) : Dims(static_cast<std::size_t>(std::distance(first, last))) {
    std::copy(first, last, begin());
  }
  Dims(std::initializer_list<value_type> values) : Dims(values.begin(), values.end()) {}
  Dims(const std::vector<value_type>& values) : Dims(values.begin(), values.end()) {}
  operator std::vector<value_type>() const { return {begin(), end()}; }

  Dims(const Dims& other) : size_(other.size_), few_(other.few_) {
    if (other.many_) MoveTo(std::max(size_, few_.size()), other.data());
  }
  Dims(Dims&& other) noexcept
      : size_(std::exchange(other.size_, 0)), few_(other.few_), many_(std::move(other.many_)) {}
  Dims& operator=(Dims other) noexcept {
    size_ = other.size_;
    few_ = other.few_;
    many_ = std::move(other.many_);
    return *this;
  }
  ~Dims() = default;

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] static std::size_t max_size() { return PTRDIFF_MAX / sizeof(value_type); }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] value_type* data() { return many_ ? many_.get() : few_.data(); }
  [[nodiscard]] const value_type* data() const { return many_ ? many_.get() : few_.data(); }
  [[nodiscard]] iterator begin() { return data(); }
  [[nodiscard]] const_iterator begin() const { return data(); }
  [[nodiscard]] iterator end() { return data() + size_; }
  [[nodiscard]] const_iterator end() const { return data() + size_; }
  value_type& operator[](std::size_t axis) { return data()[axis]; }
  const value_type& operator[](std::size_t axis) const { return data()[axis]; }
  [[nodiscard]] value_type& front() { return *begin(); }
  [[nodiscard]] const value_type& front() const { return *begin(); }
  [[nodiscard]] value_type& back() { return *(end() - 1); }
  [[nodiscard]] const value_type& back() const { return *(end() - 1); }

  void resize(std::size_t axes, value_type value = 0) {
    if (axes > std::max(size_, few_.size())) MoveTo(axes, data());
    for (value_type* values = data(); size_ < axes; ++size_) values[size_] = value;
    size_ = axes;
  }
  void assign(std::size_t axes, value_type value) { *this = Dims(axes, value); }
  template <std::forward_iterator Iterator>
  void assign(Iterator first, Iterator last) {
    *this = Dims(first, last);
  }
  void push_back(value_type value) { resize(size_ + 1, value); }
  iterator insert(const_iterator before, value_type value) {
    const std::ptrdiff_t axis = before - begin();
    push_back(value);
    std::rotate(begin() + axis, end() - 1, end());
    return begin() + axis;
  }
  void clear() { size_ = 0; }

  friend bool operator==(const Dims& a, const Dims& b) { return std::ranges::equal(a, b); }
  friend std::strong_ordering operator<=>(const Dims& a, const Dims& b) {
    return std::lexicographical_compare_three_way(a.begin(), a.end(), b.begin(), b.end());
  }

 private:
  // Puts the first size() of `values` on the heap, with room for `axes`.
  void MoveTo(std::size_t axes, const value_type* values) {
    auto room = std::make_unique<value_type[]>(axes);
    std::copy_n(values, size_, room.get());
    many_ = std::move(room);
  }

  std::size_t size_ = 0;
  std::array<value_type, 4> few_{};
  std::unique_ptr<value_type[]> many_;  // If set, it has the values, and no less room than few_.
  // NOLINTEND(readability-identifier-naming, *-explicit-*, *-avoid-c-arrays)
};

}  // namespace sluice

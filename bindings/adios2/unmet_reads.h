// What a rank has asked of its open step, and has not had. Such a step must not be released.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <set>
#include <stdexcept>
#include <vector>

#include "sluice/model.h"

namespace sluice::adios {

// A get's part of a variable.
struct Wanted {
  std::optional<std::size_t> block;
  std::optional<Box> box;  // Within the block, if there is one.
  Box larger_memory;
};

// A read that failed is met when the same one succeeds. One that was refused never can, so any get
// of its variable meets it.
class UnmetReads {
 public:
  struct Read {
    std::size_t variable = 0;
    std::optional<Wanted> wanted;  // Without it, the list of blocks.

    [[nodiscard]] bool operator==(const Read& other) const {
      if (variable != other.variable || wanted.has_value() != other.wanted.has_value())
        return false;
      return !wanted || (wanted->block == other.wanted->block && wanted->box == other.wanted->box);
    }
  };

  void Try(const Read& read, const std::function<void()>& call) {
    try {
      call();
    } catch (const std::invalid_argument&) {
      refused_.insert(read.variable);
      throw;
    } catch (...) {
      failed_.push_back(read);
      throw;
    }
    std::erase(failed_, read);
    if (read.wanted) got_.insert(read.variable);
  }

  [[nodiscard]] std::optional<std::size_t> FirstVariable() const {
    if (!failed_.empty()) return failed_.front().variable;
    for (const std::size_t variable : refused_) {
      if (!got_.contains(variable)) return variable;
    }
    return std::nullopt;
  }

 private:
  std::vector<Read> failed_;
  std::set<std::size_t> refused_;
  std::set<std::size_t> got_;
};

}  // namespace sluice::adios

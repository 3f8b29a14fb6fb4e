// A priority queue for when most items are pushed before the first is looked at. Those are sorted
// once, which is several times quicker than taking them from a heap one by one.
#pragma once

#include <algorithm>
#include <queue>
#include <utility>
#include <vector>

namespace sluice::transfer {

// Used like std::priority_queue: the greatest comes first.
template <class T>
class PreloadedQueue {
 public:
  // NOLINTBEGIN(readability-identifier-naming)
  [[nodiscard]] bool empty() const { return early_.empty() && late_.empty(); }
  void push(const T& item) { sorted_ ? late_.push(item) : early_.push_back(item); }
  [[nodiscard]] const T& top() { return TopIsLate() ? late_.top() : early_.back(); }
  void pop() { TopIsLate() ? late_.pop() : early_.pop_back(); }
  // NOLINTEND(readability-identifier-naming)

 private:
  bool TopIsLate() {
    if (!std::exchange(sorted_, true)) std::stable_sort(early_.begin(), early_.end());
    return !late_.empty() && (early_.empty() || early_.back() < late_.top());
  }

  bool sorted_ = false;
  std::vector<T> early_;
  std::priority_queue<T> late_;
};

}  // namespace sluice::transfer

// Growth for vectors whose memory is counted: they are never more than a fifth empty.
#pragma once

#include <algorithm>
#include <vector>

namespace sluice {

template <class T>
void MakeRoomFor(std::size_t more, std::vector<T>& items) {
  if (items.capacity() - items.size() >= more) return;
  items.reserve(items.size() + std::max(more, items.size() / 4));
}

template <class T>
T& PushBack(std::vector<T>& items, std::type_identity_t<T> item) {
  MakeRoomFor(1, items);
  return items.emplace_back(std::move(item));
}

}  // namespace sluice

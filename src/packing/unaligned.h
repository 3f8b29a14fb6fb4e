// Numbers at any address.
#pragma once

#include <cstring>

namespace sluice::packing {

template <class T>
[[gnu::always_inline]] inline T Load(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
[[gnu::always_inline]] inline void Store(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

}  // namespace sluice::packing

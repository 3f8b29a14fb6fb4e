// What ADIOS2's plugin interface withholds, though an engine cannot do without it: the name and the
// communicator that were given to Open, whether a step is open, and a reader's variables' link to
// their engine.
//
// ADIOS2 does not install the headers that describe these objects. So their layout in 2.12 and 2.13
// is stated here and in internals.cpp, nowhere else, and is checked before anything relies on it.
// See journal/adios2-plugin.md.
#pragma once

#include <adios2.h>
#include <adios2/common/Selection.h>

#include <bit>
#include <string>

#include "ranks.h"

namespace sluice::adios {

// As in Fortran, whose axes are Sluice's in reverse.
[[nodiscard]] bool IsColumnMajor(adios2::IO io);

// Refuses a put or a get whose memory is a GPU's, or is in another order than its IO's.
void CheckMemory(void* variable, const void* data);

// ADIOS2's engine around a plugin.
class Host {
 public:
  // The one that is making a plugin, further up this thread's stack. Throws if the ADIOS2 that is
  // running is not laid out as expected.
  [[nodiscard]] static Host Opening(adios2::IO io);

  [[nodiscard]] const std::string& name() const;
  [[nodiscard]] Ranks ranks() const;
  // What BetweenStepPairs answers.
  void SetInStep(bool in_step) const;

  // Makes a reader's variable answer as one of this engine's. The three are of its element type.
  template <class T>
  void Adopt(adios2::Variable<T> variable, const T& least, const T& most, const T& value) const {
    T* const extremes = static_cast<T*>(Adopt(std::bit_cast<void*>(variable), alignof(T)));
    extremes[0] = least;
    extremes[1] = most;
    extremes[2] = value;
  }

 private:
  explicit Host(void* engine) : engine_(engine) {}
  [[nodiscard]] void* Adopt(void* variable, std::size_t alignment) const;

  void* engine_;
};

// What has been set on a variable: its box, block, steps and memory.
template <class T>
[[nodiscard]] adios2::core::Selection SelectionOf(adios2::Variable<T> variable) {
  return adios2::core::InferSelection(*std::bit_cast<const adios2::core::VariableBase*>(variable));
}

}  // namespace sluice::adios

// What becomes of a client whose process runs out of memory in the middle of a loop's turn.
//
// The turn's work is then half done, and no state on that loop can be trusted. A node dies of that.
// A client must not end its program, so its loops run nothing more, and all its calls fail.
#pragma once

#include <atomic>
#include <new>

namespace sluice::io {

// One is shared by all the threads of a client.
class Shortage {
 public:
  // Makes `shortage`, which may be null, the calling thread's for as long as this lives.
  class Scope {
   public:
    explicit Scope(Shortage* shortage);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    Shortage* outer_;
  };

  [[nodiscard]] static Shortage* OfThisThread();
  [[nodiscard]] static bool HasStruckThisThread();
  // For a handler of std::bad_alloc. It rethrows on a thread that has none.
  static void Strike();

  [[nodiscard]] bool struck() const { return struck_; }

 private:
  std::atomic<bool> struck_ = false;
};

// For code that must not throw, such as a destructor's, but that allocates.
template <class Body>
void Survive(const Body& body) {
  try {
    body();
  } catch (const std::bad_alloc&) {
    Shortage::Strike();
  }
}

}  // namespace sluice::io

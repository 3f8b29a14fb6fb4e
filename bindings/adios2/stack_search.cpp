#include "stack_search.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <unwind.h>

#include <array>
#include <bit>
#include <system_error>

namespace sluice::adios {
namespace {

// The kernel refuses to write to a pipe from a bad address, where reading it would crash.
class Peephole {
 public:
  Peephole() {
    if (pipe2(ends_.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
      throw std::system_error(errno, std::generic_category(), "sluice: cannot make a pipe");
    }
  }
  Peephole(const Peephole&) = delete;
  Peephole& operator=(const Peephole&) = delete;
  ~Peephole() {
    for (const int end : ends_) close(end);
  }

  [[nodiscard]] bool Copy(const void* from, Bytes& to) const {
    // A program's sanitizer would check the address that `write` is given.
    const auto sent = syscall(SYS_write, ends_[1], from, to.size());  // NOLINT(*-vararg)
    return sent > 0 && read(ends_[0], to.data(), to.size()) == std::ssize(to);
  }

 private:
  std::array<int, 2> ends_{};
};

// Where the stack stood in each caller, the nearest first.
std::vector<void* const*> Frames() {
  std::vector<void* const*> frames;
  _Unwind_Backtrace(
      [](_Unwind_Context* context, void* found) {
        auto& all = *static_cast<std::vector<void* const*>*>(found);
        const auto* const frame = std::bit_cast<void* const*>(_Unwind_GetCFA(context));
        if (!all.empty() && frame < all.back()) return _URC_END_OF_STACK;
        all.push_back(frame);
        return _URC_NO_REASON;
      },
      &frames);
  return frames;
}

[[gnu::noinline, gnu::no_sanitize_address]] void* Search(std::size_t bytes,
                                                         const IsSought& is_sought) {
  const std::vector<void* const*> frames = Frames();
  const Peephole peephole;
  Bytes copy(bytes);
  for (const auto* word = static_cast<void* const*>(__builtin_frame_address(0));
       !frames.empty() && word < frames.back(); ++word) {
    if (peephole.Copy(*word, copy) && is_sought(*word, copy)) return *word;
  }
  return nullptr;
}

}  // namespace

void* FindInCallers(std::size_t bytes, const IsSought& is_sought) {
  __builtin_unwind_init();  // Saves the callers' registers in this frame,
  void* const volatile found = Search(bytes, is_sought);  // which a tail call would give up.
  return found;
}

}  // namespace sluice::adios

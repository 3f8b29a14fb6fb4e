// Hands over a step again and again, while memory runs out at a later allocation each time: for
// that one allocation, and then for good. `short_of_memory STRIDE CELLS` tries every STRIDE-th.
// It fails if a call reports success and is wrong, and prints how many times a call failed.
#include <sluice/sluice.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <numeric>
#include <string>
#include <vector>

namespace {

constexpr std::int64_t kPatience = 90'000;
constexpr std::int64_t kNever = INT64_MAX;
std::atomic<std::int64_t> allocations_left = kNever;
std::atomic<bool> for_good = false;

void* Allocate(std::size_t bytes, std::size_t alignment) {
  const std::int64_t left = allocations_left--;
  void* memory = nullptr;
  if (left == 0 || (left < 0 && for_good) || posix_memalign(&memory, alignment, bytes) != 0) {
    throw std::bad_alloc();
  }
  return memory;
}

void Require(bool holds, const char* what) {
  if (holds) return;
  std::printf("%s: %s\n", what, sluice_error_message());
  std::fflush(stdout);
  std::_Exit(1);
}

bool Ok(sluice_code code) {
  Require(code == SLUICE_OK || code == SLUICE_SYSTEM, "another error");
  return code == SLUICE_OK;
}

class HandOver {
 public:
  explicit HandOver(std::uint64_t cells) : cells_(cells), values_(cells), got_(cells) {
    std::iota(values_.begin(), values_.end(), 1);
    std::vector<std::int64_t> backwards(kListed);
    std::iota(backwards.rbegin(), backwards.rend(), 0);
    const sluice_array array{.name = "x", .dtype = SLUICE_INT32, .axes = 1, .shape = &cells_};
    Require(Ok(sluice_list_new(backwards.data(), kListed, 1, &list_)) &&
                Ok(sluice_declaration_new(1, &layout_)) &&
                Ok(sluice_declaration_set_array(layout_, &array)) &&
                Ok(sluice_declaration_add_consumers(layout_, "g", 1)),
            "the set-up");
  }

  bool Run(const char* stream, std::int64_t allowed) {
    sluice_client* client = nullptr;
    sluice_writer* writer = nullptr;
    sluice_reader* reader = nullptr;
    // Reading the cluster file looks for room first, which these failures would not show in.
    Require(Ok(sluice_connect(nullptr, kPatience, &client)), "connecting");
    allocations_left = allowed;
    bool done = Ok(sluice_open_writer(client, stream, 0, kPatience, &writer)) &&
                Ok(sluice_open_reader(client, stream, "g", 0, &reader));
    // Only a second large transfer has more threads.
    for (std::uint64_t step = 0; done && step < 2; ++step) {
      done = Put(writer, step) && Get(reader, step);
    }
    sluice_reader_free(reader);
    sluice_writer_free(writer);
    sluice_client_free(client);
    return done;
  }

 private:
  static constexpr std::uint64_t kListed = 100;

  bool Put(const sluice_writer* writer, std::uint64_t step) {
    const std::uint64_t rest = cells_ - kListed;
    const std::int64_t back = -std::int64_t{sizeof(std::int32_t)};
    const sluice_source box{"x", SLUICE_INT32, 1, &kListed, &rest, &values_[kListed], nullptr};
    const sluice_source listed{"x",      SLUICE_INT32,          1,    nullptr,
                               &kListed, &values_[kListed - 1], &back};
    const sluice_along along{list_, 0};
    sluice_call* call = nullptr;
    const bool done =
        Ok(sluice_start_put(writer, step, layout_, &box, 1, SLUICE_MORE, kPatience, &call)) &&
        Ok(sluice_call_wait(call, nullptr));
    sluice_call_free(call);
    return done &&
           Ok(sluice_put_along(writer, step, layout_, &listed, &along, 1, SLUICE_SEAL, kPatience));
  }

  bool Get(const sluice_reader* reader, std::uint64_t number) {
    const sluice_target all{"x", SLUICE_INT32, 1, nullptr, &cells_, got_.data(), nullptr};
    std::ranges::fill(got_, 0);
    sluice_step* step = nullptr;
    const auto next = [&] { return Ok(sluice_next(reader, kPatience, &step)); };
    bool opened = next();
    if (!opened) opened = next();  // The failure may have left the client usable.
    Require(!opened || sluice_step_number(step) == number, "a step was skipped");
    const bool got = opened && Ok(sluice_get(step, &all, 1, kPatience));
    Require(!got || got_ == values_, "a get gave other values");
    const bool done = got && Ok(sluice_release(step, kPatience));
    sluice_step_free(step);
    return done;
  }

  std::uint64_t cells_;
  std::vector<std::int32_t> values_;
  std::vector<std::int32_t> got_;
  sluice_list* list_ = nullptr;
  sluice_declaration* layout_ = nullptr;
};

// An error is copied on its way out. Each allocation of a call that cannot succeed fails in turn.
void MakeMistakes() {
  for (std::int64_t allowed = 0, left = -1; left < 0; ++allowed) {
    sluice_client* client = nullptr;
    sluice_reader* reader = nullptr;
    Require(Ok(sluice_connect(nullptr, kPatience, &client)) &&
                Ok(sluice_open_reader(client, "never written", "g", 0, &reader)),
            "the set-up");
    allocations_left = allowed;
    const sluice_code code = sluice_reader_release(reader, 0, kPatience);
    left = allocations_left.exchange(kNever);
    Require(code == SLUICE_INVALID_ARGUMENT || code == SLUICE_SYSTEM, "a mistake's answer");
    sluice_reader_free(reader);
    sluice_client_free(client);
  }
}

}  // namespace

void* operator new(std::size_t bytes) { return Allocate(bytes, alignof(std::max_align_t)); }
void* operator new(std::size_t bytes, std::align_val_t alignment) {
  return Allocate(bytes, std::max(static_cast<std::size_t>(alignment), sizeof(void*)));
}

int main(int /*count*/, char** arguments) {
  const std::int64_t stride = std::stoll(arguments[1]);
  HandOver hand_over(std::stoll(arguments[2]));
  MakeMistakes();
  sluice_client* tidier = nullptr;
  Require(Ok(sluice_connect(nullptr, kPatience, &tidier)), "the set-up");
  int failures = 0;
  for (const bool lasts : {false, true}) {
    for_good = lasts;
    for (std::int64_t allowed = 0, left = -1; left < 0; allowed += stride) {
      char stream[32];
      std::snprintf(stream, sizeof stream, "s%d-%ld", lasts, allowed);
      failures += hand_over.Run(stream, allowed) ? 0 : 1;
      left = allocations_left.exchange(kNever);
      // The shortage may have struck this client's idle threads as well.
      while (sluice_rewind(tidier, stream, 0, kPatience) != SLUICE_OK) {
        sluice_client_free(tidier);
        Require(Ok(sluice_connect(nullptr, kPatience, &tidier)), "connecting again");
      }
    }
  }
  std::printf("%d\n", failures);
}

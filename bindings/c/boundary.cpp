#include "boundary.h"

#include <pthread.h>

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

#include "base/text.h"

namespace sluice::c {
namespace {

static_assert(SLUICE_MAX_AXES == kMaxAxes);
static_assert(SLUICE_SKIP == IndexList::kSkip);
static_assert(Timeout(SLUICE_FOREVER) == kForever);
static_assert(Timeout(SLUICE_DEFAULT_TIMEOUT) == kDefaultTimeout);

// A thread's last failure. It has no destructor, since exit() runs those of thread-local objects
// before the program's own handlers, which may still make calls.
struct Failure {
  const char* message = "";
  std::int64_t step = -1;
};
thread_local Failure last_failure;  // NOLINT(*-avoid-non-const-global-variables)

// Makes a copy of `message` the thread's, in place of the last. It is freed as the thread ends,
// unless that ends the process. False if there is no memory for it.
bool KeepMessage(std::string_view message) {
  static const std::optional<pthread_key_t> key = []() -> std::optional<pthread_key_t> {
    const auto discard = [](void* copy) {
      last_failure.message = "";
      delete[] static_cast<char*>(copy);
    };
    pthread_key_t made{};
    if (pthread_key_create(&made, discard) != 0) return std::nullopt;
    return made;
  }();
  // NOLINTNEXTLINE(*-avoid-c-arrays)
  std::unique_ptr<char[]> copy(new (std::nothrow) char[message.size() + 1]());
  if (!key || !copy) return false;
  std::ranges::copy(message, copy.get());
  const void* const earlier = pthread_getspecific(*key);
  if (pthread_setspecific(*key, copy.get()) != 0) return false;
  delete[] static_cast<const char*>(earlier);
  last_failure.message = copy.release();
  return true;
}

// An array with too many passes a limit. A piece with too many matches no array.
template <class TooMany = std::invalid_argument>
std::size_t ToAxes(int axes, std::string_view array) {
  if (axes >= 0 && axes <= SLUICE_MAX_AXES) return static_cast<std::size_t>(axes);
  const std::string why =
      fmt::format("array {} has {} axes; the limit is {}", Quoted(array), axes, kMaxAxes);
  if (axes < 0) throw std::invalid_argument(why);
  throw TooMany(why);
}

template <class T>
std::vector<T> PerAxis(const T* values, std::size_t axes, std::string_view name) {
  if (axes == 0) {
    return {};
  }
  const std::span all(Required(values, name), axes);
  return {all.begin(), all.end()};
}

template <class CPiece>
auto ToPiece(const CPiece& given) {
  Piece<decltype(given.data)> piece{.array = Required(given.array, "name of a piece's array"),
                                    .data = given.data};
  const std::size_t axes = ToAxes(given.axes, piece.array);
  piece.dtype = ToDType(given.dtype, piece.array);
  piece.box.count = PerAxis(given.count, axes, "count of a piece");
  piece.box.start = given.start != nullptr ? PerAxis(given.start, axes, "start of a piece")
                                           : std::vector<std::uint64_t>(axes);
  if (given.strides != nullptr) {
    piece.strides = PerAxis(given.strides, axes, "strides of a piece");
  }
  return piece;
}

template <class CPiece>
auto ToPieceList(const CPiece* given, const sluice_along* along, std::size_t count) {
  std::vector<Piece<decltype(given->data)>> pieces;
  if (count > 0) {
    pieces.reserve(count);
    for (const CPiece& piece : std::span(Required(given, "list of pieces"), count)) {
      pieces.push_back(ToPiece(piece));
    }
  }
  for (std::size_t at = 0; along != nullptr && at < count; ++at) {
    if (along[at].list == nullptr) continue;
    if (along[at].axis < 0) {
      throw std::invalid_argument(fmt::format("array {}: the axis of its index list is {}",
                                              Quoted(pieces[at].array), along[at].axis));
    }
    pieces[at].list = along[at].list->list;
    pieces[at].axis = along[at].axis;
  }
  return pieces;
}

}  // namespace

sluice_code Report(Code code, std::string_view message, std::optional<Step> step) noexcept {
  if (!KeepMessage(message)) last_failure.message = "there is no memory for the message";
  last_failure.step = step ? static_cast<std::int64_t>(*step) : -1;
  return static_cast<sluice_code>(code);
}

void* CopyOut(const void* data, std::size_t bytes) {
  if (bytes == 0) {
    return nullptr;
  }
  return std::memcpy(::operator new(bytes), data, bytes);
}

Timeout ToTimeout(std::int64_t timeout_ms) {
  if (timeout_ms < 0) {
    throw std::invalid_argument(fmt::format(
        "a timeout of {} ms is negative; SLUICE_FOREVER waits without limit", timeout_ms));
  }
  return Timeout(timeout_ms);
}

DType ToDType(sluice_dtype dtype, std::string_view name) {
  if (dtype < SLUICE_INT8 || dtype > SLUICE_TEXT) {
    throw std::invalid_argument(fmt::format("{}: {} is not an element type", Quoted(name), dtype));
  }
  return static_cast<DType>(dtype);
}

ArraySpec ToSpec(const sluice_array& array) {
  ArraySpec spec{.name = Required(array.name, "array's name")};
  const std::size_t axes = ToAxes<std::length_error>(array.axes, spec.name);
  spec.dtype = ToDType(array.dtype, spec.name);
  spec.shape = PerAxis(array.shape, axes, "array's shape");
  if (array.fill != nullptr) {
    const ByteView fill(static_cast<const std::byte*>(array.fill), SizeOf(spec.dtype));
    spec.fill.assign(fill.begin(), fill.end());
  }
  if (array.dims != nullptr) {
    for (const char* dim : std::span(array.dims, axes)) {
      spec.dims.emplace_back(Required(dim, "name of an axis"));
    }
  }
  if (array.units != nullptr) {
    spec.units = array.units;
  }
  return spec;
}

std::vector<Source> ToPieces(const sluice_source* pieces, const sluice_along* along,
                             std::size_t count) {
  return ToPieceList(pieces, along, count);
}

std::vector<Target> ToPieces(const sluice_target* pieces, const sluice_along* along,
                             std::size_t count) {
  return ToPieceList(pieces, along, count);
}

}  // namespace sluice::c

const char* sluice_error_message() { return sluice::c::last_failure.message; }

int64_t sluice_error_step() { return sluice::c::last_failure.step; }

// CodeName and Version return string literals, which end in a NUL.
const char* sluice_code_name(sluice_code code) {
  if (code == SLUICE_OK) {
    return "ok";
  }
  return std::in_range<std::uint8_t>(code) ? CodeName(static_cast<sluice::Code>(code)).data()
                                           : "unknown";
}

const char* sluice_version() { return sluice::Version().data(); }

uint16_t sluice_to_float16(double value) { return sluice::Float16(value).bits; }
uint16_t sluice_to_bfloat16(double value) { return sluice::Bfloat16(value).bits; }

bool sluice_is_retryable(sluice_code code) {
  return std::in_range<std::uint8_t>(code) && IsRetryable(static_cast<sluice::Code>(code));
}

sluice_code sluice_list_new(const int64_t* indices, size_t count, int axes, sluice_list** list) {
  return sluice::c::Create(list, [&] {
    if (count > 0) sluice::c::Required(indices, "list of indices");
    return sluice::IndexList::Of({indices, count}, std::max(axes, 0));
  });
}

void sluice_list_free(sluice_list* list) { sluice::c::Destroy(list); }

void sluice_free(void* memory) { ::operator delete(memory); }

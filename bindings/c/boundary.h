// What stands behind the C handles, and how arguments and failures cross into C.
#pragma once

#include <exception>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <unordered_map>
#include <variant>
#include <vector>

#include "base/basics.h"
#include "io/uncancellable.h"
#include "sluice/client.h"
#include "sluice/sluice.h"

struct sluice_client {
  sluice::Client client;
};
struct sluice_writer {
  sluice::Writer writer;
};
struct sluice_reader {
  sluice::Reader reader;
};
struct sluice_list {
  sluice::IndexList list;
};
struct sluice_observer {
  sluice::Observer observer;
};
struct sluice_call {
  std::variant<sluice::Pending<void>, sluice::Pending<sluice::OpenStep>> pending;
};
struct sluice_declaration {
  sluice::Declaration declaration;
  std::unordered_map<std::string, std::size_t> index_of{};
  std::uint64_t edition = NewEdition();  // See PutOptions.

  static std::uint64_t NewEdition();
};
struct sluice_step {
  explicit sluice_step(sluice::OpenStep opened);

  sluice::OpenStep step;
  // All these point into the step's declaration.
  std::unordered_map<std::string_view, std::size_t> index_of;
  std::vector<std::vector<const char*>> dims;
  std::vector<std::vector<sluice_attribute>> attributes;  // Each array's, and then the step's.
  std::vector<std::vector<const char*>> texts;            // Of those attributes.
};

namespace sluice::c {

// Keeps this as the thread's last failure, and returns its code.
sluice_code Report(Code code, std::string_view message, std::optional<Step> step = {}) noexcept;

// Runs the body of a C function, which returns a Status. The conversions below throw
// std::invalid_argument or std::length_error, so that they can be nested in one expression.
template <class Body>
sluice_code Guard(const Body& body) noexcept {
  const io::Uncancellable uncancellable;
  try {
    const Status status = body();
    if (status) return SLUICE_OK;
    return Report(status.error().code, status.error().message, status.error().step);
  } catch (const std::invalid_argument& refusal) {
    return Report(Code::kInvalidArgument, refusal.what());
  } catch (const std::length_error& excess) {
    return Report(Code::kTooLarge, excess.what());
  } catch (const std::bad_alloc&) {
    return Report(Code::kSystem, "out of memory");
  } catch (const std::exception& failure) {
    return Report(Code::kSystem, failure.what());
  }
}

template <class T>
T* Required(T* pointer, std::string_view name) {
  if (pointer == nullptr) {
    throw std::invalid_argument(fmt::format("the {} is null or not open", name));
  }
  return pointer;
}

template <class Handle, class Made>
Handle* Wrap(Made& made) {
  return std::make_unique<Handle>(Handle{std::move(made)}).release();
}
// A step that cannot be handed to the caller is put back.
template <>
sluice_step* Wrap<sluice_step, OpenStep>(OpenStep& made);

// Guard for a function that makes a handle from the Result that `make` returns.
template <class Handle, class Make>
sluice_code Create(Handle** handle, const Make& make) noexcept {
  return Guard([&] {
    *Required(handle, "place for the new handle") = nullptr;
    return make().map([&](auto made) { *handle = Wrap<Handle>(made); });
  });
}

// Create for a function whose `start` returns a Pending.
template <class Start>
sluice_code StartCall(sluice_call** call, const Start& start) noexcept {
  return Create(call, [&] { return Result<decltype(start())>(start()); });
}

template <class Handle>
void Destroy(Handle* handle) noexcept {
  delete handle;
}

// A copy for sluice_free.
void* CopyOut(const void* data, std::size_t bytes);

Timeout ToTimeout(std::int64_t timeout_ms);
DType ToDType(sluice_dtype dtype, std::string_view name);
ArraySpec ToSpec(const sluice_array& array);
std::vector<Source> ToPieces(const sluice_source* pieces, const sluice_along* along,
                             std::size_t count);
std::vector<Target> ToPieces(const sluice_target* pieces, const sluice_along* along,
                             std::size_t count);

}  // namespace sluice::c

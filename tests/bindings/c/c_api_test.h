// The fixture of the C interface's tests, which call it through libsluice.so.
#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <span>

#include "sluice/sluice.h"
#include "support/cluster_test.h"

namespace sluice::test {

inline constexpr std::int64_t kWait = kPatience.count();

inline testing::AssertionResult Returns(sluice_code code, sluice_code expected,
                                        std::string_view phrase = "") {
  const std::string_view message = code == SLUICE_OK ? "" : sluice_error_message();
  return testing::AssertionResult(code == expected && message.find(phrase) != message.npos)
         << sluice_code_name(code) << ": " << message;
}

// An error ends the test.
inline void Must(sluice_code code, std::source_location where = std::source_location::current()) {
  if (code != SLUICE_OK) {
    Must(Status(Fail(static_cast<Code>(code), "{}", sluice_error_message())), where);
  }
}

// A handle that frees itself. Out() is the place for a new one.
template <class T, void (*Free)(T*)>
class Owned {
 public:
  Owned() = default;
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { Free(handle_); }

  operator T*() const { return handle_; }
  T** Out() {
    Free(std::exchange(handle_, nullptr));
    return &handle_;
  }

 private:
  T* handle_ = nullptr;
};

using OwnedWriter = Owned<sluice_writer, sluice_writer_free>;
using OwnedCall = Owned<sluice_call, sluice_call_free>;

class CApiTest : public ClusterTest {
 protected:
  // Connects as participant 0 and consumer "analysis"/0 of the stream "ocean".
  void Begin(launch::LocalOptions options = {}, std::uint32_t participants = 1) {
    Start(std::move(options));
    Must(sluice_connect(cluster().cluster_file().c_str(), kWait, client_.Out()));
    Must(sluice_open_writer(client_, "ocean", 0, kWait, writer_.Out()));
    Must(sluice_open_reader(client_, "ocean", "analysis", 0, reader_.Out()));
    Must(sluice_declaration_new(participants, layout_.Out()));
    Must(sluice_declaration_add_consumers(layout_, "analysis", 1));
  }

  void DeclareBytes(const char* name, std::uint64_t length) {
    const sluice_array array{.name = name, .dtype = SLUICE_UINT8, .axes = 1, .shape = &length};
    Must(sluice_declaration_set_array(layout_, &array));
  }

  sluice_code PutBytes(std::uint64_t step, const char* name, std::span<const std::uint8_t> bytes,
                       std::uint64_t start = 0, int flags = SLUICE_SEAL) {
    const std::uint64_t count = bytes.size();
    const sluice_source piece{name, SLUICE_UINT8, 1, &start, &count, bytes.data()};
    return sluice_put(writer_, step, layout_, &piece, 1, flags, kWait);
  }

  sluice_code GetBytes(const char* name, std::span<std::uint8_t> bytes, std::uint64_t start = 0) {
    const std::uint64_t count = bytes.size();
    const sluice_target piece{name, SLUICE_UINT8, 1, &start, &count, bytes.data()};
    return sluice_get(step_, &piece, 1, kWait);
  }

  void OpenNext() { Must(sluice_next(reader_, kWait, step_.Out())); }

  Owned<sluice_client, sluice_client_free> client_;
  OwnedWriter writer_;
  Owned<sluice_reader, sluice_reader_free> reader_;
  Owned<sluice_declaration, sluice_declaration_free> layout_;
  Owned<sluice_step, sluice_step_free> step_;
};

}  // namespace sluice::test

// Linked in place of src/wire/spoken_protocol.cpp, it makes the program a later release: every
// struct of every message has gained three fields, and the versions have risen.
#include "wire/growable_messages.h"
#include "wire/versions.h"

namespace sluice::wire {

Versions SpokenVersions() { return {.clients = {6, 7}, .peers = 8}; }

}  // namespace sluice::wire

namespace sluice::codec {
namespace {

struct GainedFields {
  void operator()(auto& writer) const {
    writer.PutField(100, std::uint64_t{1} << 60U);
    writer.PutField(101, std::string("later"));
    writer.PutField(102, std::vector<std::uint32_t>{1, 2, 300});
  }
};

}  // namespace

template <class T>
void WriteGrowable(Writer& out, const T& message) {
  GrowableWriter<GainedFields>(out).Put(message);
}

template <class T>
void ReadGrowable(Reader& in, T& message) {
  GrowableReader(in).Read(message);
}

SLUICE_COMPILE_GROWABLE_MESSAGES();

}  // namespace sluice::codec

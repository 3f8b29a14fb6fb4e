// The protocol as this release speaks it. tests/bugs/upgrade links the program with another file in
// place of this one, to play a later release, so nothing else belongs here.
#include "wire/growable_messages.h"
#include "wire/versions.h"

namespace sluice::wire {

Versions SpokenVersions() { return {.clients = {6, 6}, .peers = 7}; }

}  // namespace sluice::wire

namespace sluice::codec {

template <class T>
void WriteGrowable(Writer& out, const T& message) {
  GrowableWriter(out).Put(message);
}

template <class T>
void ReadGrowable(Reader& in, T& message) {
  GrowableReader(in).Read(message);
}

SLUICE_COMPILE_GROWABLE_MESSAGES();

}  // namespace sluice::codec

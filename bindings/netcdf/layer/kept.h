// With --keep-files the real file is written too. It stands for its stream only while nobody else
// has changed it.
#pragma once

#include "layer/stub.h"

namespace sluice::netcdf {

// These note in `stub` how the file is known from now on.
void NoteKeptFileOpen(Stub& stub);
void NoteKeptFileClosed(Stub& stub);
[[nodiscard]] Status CheckKeptFile(const Stub& stub);

// A program may close a long file after each record, so all of it is read only as the program ends,
// and only of the last files that it closed. Those may then be touched, or copied and put back.
class KeptFiles {
 public:
  void NoteClosed(const fs::path& stub);
  void DigestAll();

 private:
  std::vector<fs::path> stubs_;  // The last to be closed is last.
};

}  // namespace sluice::netcdf

// Whether this process can be a rank of an MPI job. It calls no MPI.
#pragma once

namespace sluice::client {

[[nodiscard]] bool HasMpiLibrary();

}  // namespace sluice::client

// The streams whose engines are closed, but which go on until the program ends, since it may append
// to them. Their writers stay open, so readers hear of it if the program is killed.
#pragma once

#include <string>

#include "settings.h"
#include "sluice/client.h"

namespace sluice::adios {

// Closes the writer as the process exits with 0, or within MPI_Finalize once a reader has said that
// it may be of the same job, which would wait for that. There is none unless it `may_be_awaited`.
void HoldStream(const std::string& stream, const Settings& settings, Rank rank, Client client,
                Writer writer, bool may_be_awaited);
[[nodiscard]] bool HoldsStream(const std::string& stream, const Settings& settings);
// Also if the cluster does not say. Only steps from the setting FirstStep on count.
[[nodiscard]] bool HoldsUnreadSteps(const std::string& stream, const Settings& settings);

// These do nothing unless this process holds the stream.
void EndHeldStream(const std::string& stream, const Settings& settings);
// For when a new engine has opened it.
void HandOverHeldStream(const std::string& stream, const Settings& settings, Rank rank);

}  // namespace sluice::adios

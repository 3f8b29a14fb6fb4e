// Writers outlive a client that its program closes. But one that puts nothing more has ended if the
// program opens its rank again, through a client that it has made since. So a lone program that
// reconnects within a step does not wait for itself, as it would for a second copy of the model.
#pragma once

#include <memory>
#include <string>

#include "sluice/model.h"

namespace sluice::client {

class Driver;

// Counts the clients that this process has closed while they were still in use.
[[nodiscard]] std::uint64_t CountClosedClients();
void NoteClosed(const std::shared_ptr<Driver>& driver);
// For an unnamed writer that `heir` is about to open.
void EndWritersOfClosedClients(const Driver& heir, const std::string& stream, Rank participant);

}  // namespace sluice::client

// A get of puts that came with the opening of their step.
#pragma once

#include <span>

#include "transfer/jobs/transfer.h"
#include "wire/read_messages.h"

namespace sluice::client {

// False, with nothing written, if one of the job's puts is not among these, or is damaged.
[[nodiscard]] bool GetEnclosed(const transfer::GetJob& job,
                               std::span<const wire::EnclosedPut> enclosed);

}  // namespace sluice::client

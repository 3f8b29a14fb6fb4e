// What follows for a stream whose record an import brought. rules/imports.h has the commands.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

[[nodiscard]] bool TookRecordInThisEra(const Stream& stream);

// Whether the step is in the export that the stream's record came from. A loss that came with that
// record neither covers such a step, nor keeps it from being put.
[[nodiscard]] bool ComesByImport(const Stream& stream, Step step);
// Whether a reader in `epoch` began before the stream's record came. The rewinds in that record are
// news to it only if they are to its consumer, so it must resume as a new reader does.
[[nodiscard]] bool PredatesImport(const Stream& stream, Epoch epoch, const Consumer& consumer,
                                  WorkerName worker);

}  // namespace sluice::core

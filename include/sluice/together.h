// Opens a writer or a reader on each of a job's ranks. sluice/mpi.h makes `ranks` of a
// communicator.
//
// These calls are collective. Either all ranks succeed, or all get the error of the lowest that has
// failed. So a rank makes the call even if its Connect has failed, and passes that result.
#pragma once

#include <string_view>

#include "sluice/client.h"
#include "sluice/sluice.h"

namespace sluice {

// Each rank is the participant of its number. The run's name is the one that any of them was given,
// as an option or in $SLUICE_RUN, and two different ones are kInvalidArgument. With none, rank 0
// draws one. After a failure, no rank has a writer, and none counts as lost.
[[nodiscard]] SLUICE_API Result<Writer> OpenWriterTogether(const Result<Client>& client,
                                                           std::string_view stream,
                                                           const sluice_ranks& ranks,
                                                           WriterOptions options = {},
                                                           Timeout timeout = kDefaultTimeout);

// The ranks are the whole group, whose size their readers give.
[[nodiscard]] SLUICE_API Result<Reader> OpenReaderTogether(const Result<Client>& client,
                                                           std::string_view stream,
                                                           std::string_view group,
                                                           const sluice_ranks& ranks);

}  // namespace sluice

// A question that any node can answer, and that all ask of the same one: see DataPath::Consult.
#pragma once

#include "transfer/jobs/transfer.h"
#include "transfer/links/links.h"

namespace sluice::transfer {

// A node that has not even said "ask again" for this long is passed over.
inline constexpr Duration kConsultationPatience = 5s;

// The body of the reply to a wire::AskDirectory.
[[nodiscard]] Bytes SealAnswer(ByteView question, Bytes answer);

[[nodiscard]] std::unique_ptr<Transfer> StartConsultation(io::Loop& loop, Links& links,
                                                          ConsultJob job,
                                                          DataPath::Done<Bytes> done);

}  // namespace sluice::transfer

// Learns which nodes are shunned from a data port, for a client whose gateway has gone quiet.
#pragma once

#include "transfer/jobs/transfer.h"
#include "transfer/links/links.h"

namespace sluice::transfer {

// See DataPath::AskWhoIsShunned.
[[nodiscard]] std::unique_ptr<Transfer> StartSecondOpinion(Links& links, NodeId doubted,
                                                           DataPath::OnShunning done);

}  // namespace sluice::transfer

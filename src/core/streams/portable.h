// A stream's record as an export carries it: all that its readers and writers are answered by, and
// nothing that is bound to one ledger, such as leases, eras, indices or its live steps.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

// It is encoded as a Stream that has only those fields set.
[[nodiscard]] Bytes PortableRecord(const Stream& stream);
// What it returns is safe for the ledger's rules, wherever the bytes came from.
[[nodiscard]] Result<Stream> OpenRecord(ByteView record);
// Takes the address of one of the stream's numbered fields. All others travel, and so do new ones.
[[nodiscard]] bool IsLeftOut(const Stream& stream, const void* field);
// Sets the fields that a record has, but for its ending, subscriptions, claims, scripts and
// `groups_lost_in`.
void CopyPortable(const Stream& record, Stream& stream);

// Whether steps are in doubt that have not been put again, and some consumer is yet to be told.
[[nodiscard]] bool HasUntoldLoss(const Stream& stream);
// Whether some consumer is yet to be told of that, of a rewind, or of a step that was given up.
[[nodiscard]] bool OwesNews(const Stream& stream);

// For a stream that goes dormant.
void ForgetWhenChanged(Subscriptions& subscriptions);
[[nodiscard]] bool IsSound(const Subscriptions& portable);

}  // namespace sluice::core

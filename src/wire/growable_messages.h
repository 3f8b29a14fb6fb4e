// The messages that have the growable encoding, for the file that compiles it once for all.
#pragma once

#include "base/growable.h"
#include "wire/client_messages.h"
#include "wire/data_messages.h"

namespace sluice::codec {

// Stored digests cover the first two, and a read's request is sized by counting its parts.
template <>
inline constexpr bool kNeverGrows<Digest> = true;
template <>
inline constexpr bool kNeverGrows<core::Patch> = true;
template <>
inline constexpr bool kNeverGrows<core::Plan::Match> = true;
template <>
inline constexpr bool kNeverGrows<Receipt> = true;
template <>
inline constexpr bool kNeverGrows<FragmentId> = true;
template <>
inline constexpr bool kNeverGrows<wire::ReadSelection::Part> = true;
template <>
inline constexpr bool kNeverGrows<wire::ReadSelection::Further> = true;

// They follow the definitions of WriteGrowable and ReadGrowable.
#define SLUICE_COMPILE_GROWABLE(Message)                      \
  template void WriteGrowable(Writer&, const wire::Message&); \
  template void ReadGrowable(Reader&, wire::Message&)
#define SLUICE_COMPILE_GROWABLE_MESSAGES() \
  SLUICE_COMPILE_GROWABLE(Request);        \
  SLUICE_COMPILE_GROWABLE(Reply);          \
  SLUICE_COMPILE_GROWABLE(Ping);           \
  SLUICE_COMPILE_GROWABLE(Pong);           \
  SLUICE_COMPILE_GROWABLE(Shunning);       \
  SLUICE_COMPILE_GROWABLE(DataRequest);    \
  SLUICE_COMPILE_GROWABLE(DataReply)

}  // namespace sluice::codec

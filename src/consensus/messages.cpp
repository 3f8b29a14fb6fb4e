#include "consensus/messages.h"

namespace sluice::consensus {
namespace {

bool Valid(const RaftMessage& message, NodeId from, Entries entries) {
  if (!ValidSeat(message.from) || NodeOf(message.from) != from || message.from == message.to) {
    return false;
  }
  if (const auto* append = std::get_if<Append>(&message.body)) {
    return ValidRun(append->previous, entries, message.term);
  }
  if (const auto* snapshot = std::get_if<Snapshot>(&message.body)) {
    if (!ValidImage(*snapshot, {}, message.term)) return false;
  }
  return entries.empty() && ValidTerm(message.term);
}

bool Valid(const Inquire& /*inquire*/, NodeId /*from*/, Entries /*entries*/) { return true; }
bool Valid(const Fetch& /*fetch*/, NodeId /*from*/, Entries /*entries*/) { return true; }
bool Valid(const Fetched& /*fetched*/, NodeId /*from*/, Entries /*entries*/) { return true; }

bool Valid(const Renounce& renounce, NodeId /*from*/, Entries /*entries*/) {
  if (renounce.last == Position{}) return ValidTerm(renounce.ballot);  // A salvage with no log.
  return ValidRun(renounce.last, {}, renounce.ballot);
}

bool Valid(const Testimony& testimony, NodeId from, Entries /*entries*/) {
  return ValidSeat(testimony.seat) && NodeOf(testimony.seat) == from &&
         (testimony.term == 0 || ValidTerm(testimony.term));
}

bool Valid(const Founding& founding, NodeId /*from*/, Entries entries) {
  return ValidImage(founding.snapshot, entries, founding.term);
}

}  // namespace

void Send(Host& host, NodeId to, const Message& message, Entries entries) {
  Bytes bytes;
  EncodeWithEntries(message, entries, bytes);
  host.Send(to, std::move(bytes));
}

std::optional<WithEntries<Message>> Parse(NodeId from, ByteView bytes) {
  auto parsed = Decode<WithEntries<Message>>(bytes);
  const auto valid = [&](const auto& message) { return Valid(message, from, parsed->entries); };
  if (!parsed || !std::visit(valid, parsed->head)) return std::nullopt;
  return std::move(*parsed);
}

Duration DeliveryAllowance(std::size_t state_bytes) {
  constexpr Duration kPerKiB = 50us;  // About 20 MB/s.
  return 300ms + kPerKiB * static_cast<Duration::rep>(state_bytes / kKiB);
}

}  // namespace sluice::consensus

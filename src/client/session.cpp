#include "client/session.h"

namespace sluice::client {

Session::Session(io::Loop& loop, ClusterSource source, std::string host,
                 Liaison::MakePath make_path, std::optional<core::Attempt> attempt)
    : SessionBasis(loop, std::move(source), std::move(make_path), attempt,
                   {.ping = [this] { return TakePing(); },
                    .on_heard = [this](Duration silence) { OnHeardAgain(silence); }}),
      Writing(liaison, carrier, lists, std::move(host)),
      Reading(liaison, carrier, lists),
      Administration(liaison) {}

wire::Ping Session::TakePing() {
  wire::Ping ping = Writing::TakePing();
  ListPins(ping);
  return ping;
}

}  // namespace sluice::client

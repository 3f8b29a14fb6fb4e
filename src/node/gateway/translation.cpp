#include "node/gateway/translation.h"

#include <boost/mp11/map.hpp>
#include <boost/pfr/core.hpp>

#include "base/codec.h"

namespace sluice::node {
namespace {

namespace mp = boost::mp11;

// Each command, and the ledger's that begins with the same fields. One that no longer does leaves
// this list, and gets an overload of Translated.
using Counterparts = mp::mp_list<
    std::pair<wire::StreamCommand, core::StreamCommand>, std::pair<wire::Sync, core::Sync>,
    std::pair<wire::Declare, core::Declare>, std::pair<wire::Commit, core::Commit>,
    std::pair<wire::SetWriter, core::SetWriter>, std::pair<wire::SetLost, core::SetLost>,
    std::pair<wire::WithdrawWriter, core::WithdrawWriter>, std::pair<wire::Pin, core::Pin>,
    std::pair<wire::WithdrawPins, core::WithdrawPins>, std::pair<wire::Delivered, core::Delivered>,
    std::pair<wire::Release, core::Release>, std::pair<wire::Resume, core::Resume>,
    std::pair<wire::Confirm, core::Confirm>, std::pair<wire::Postpone, core::Postpone>,
    std::pair<wire::CloseStream, core::CloseStream>, std::pair<wire::Abort, core::Abort>,
    std::pair<wire::Retire, core::Retire>, std::pair<wire::Rewind, core::Rewind>,
    std::pair<wire::Mark, core::Mark>, std::pair<wire::JoinStream, core::Subscribe>,
    std::pair<wire::LeaveStream, core::Unsubscribe>, std::pair<wire::ClaimGroup, core::ClaimGroup>,
    std::pair<wire::Import, core::Import>, std::pair<wire::ImportStream, core::ImportStream>,
    std::pair<wire::ImportStep, core::ImportStep>,
    std::pair<wire::ContinueImport, core::ContinueImport>,
    std::pair<wire::MissStep, core::MissStep>, std::pair<wire::CloseImported, core::CloseImported>,
    std::pair<wire::CallWriters, core::CallWriters>, std::pair<wire::Barrier, core::Barrier>,
    std::pair<wire::Drain, core::Drain>, std::pair<wire::Remove, core::Remove>,
    std::pair<wire::ForgetStreams, core::ForgetStreams>, std::pair<wire::SetQuota, core::SetQuota>,
    std::pair<wire::ImportDormant, core::ImportDormant>,
    std::pair<wire::CommitBatch, core::CommitBatch>>;

template <class Sent>
using Counterpart = mp::mp_second<mp::mp_map_find<Counterparts, Sent>>;

template <class Sent>
Counterpart<Sent> Translated(Sent& sent);

core::Unpin Translated(wire::Unpin& sent) {
  return {.pin = Translated(sent.pin), .of_script = sent.of_script, .overran = sent.overran};
}

template <class Sent, class Field>
void TranslateField(Sent& sent, Field& field) {
  if constexpr (std::is_same_v<Sent, Field>) {
    field = std::move(sent);
  } else if constexpr (codec::kIs<Sent, std::variant>) {
    std::visit([&](auto& kind) { field = Translated(kind); }, sent);
  } else {
    field = Translated(sent);
  }
}

template <class Sent>
Counterpart<Sent> Translated(Sent& sent) {
  Counterpart<Sent> command;
  mp::mp_for_each<mp::mp_iota_c<boost::pfr::tuple_size_v<Sent>>>([&]<class Place>(Place /*place*/) {
    TranslateField(boost::pfr::get<Place::value>(sent), boost::pfr::get<Place::value>(command));
  });
  return command;
}

}  // namespace

core::StreamCommand ForLedger(wire::StreamCommand command) { return Translated(command); }
core::Pin ForLedger(wire::Pin pin) { return Translated(pin); }
core::Command ForLedger(wire::Barrier barrier) { return Translated(barrier); }
core::Command ForLedger(wire::Drain drain) { return Translated(drain); }
core::Command ForLedger(wire::Remove remove) { return Translated(remove); }
core::Command ForLedger(wire::ForgetStreams forget) { return Translated(forget); }
core::Command ForLedger(wire::SetQuota set) { return Translated(set); }
core::Command ForLedger(wire::ImportDormant import) { return Translated(import); }

wire::Outcome ForClient(core::Outcome outcome) {
  // It names them all, so that a new one cannot be forgotten here.
  auto& [error, needs_body, epoch, index, to_check, read_in, life, closed, tenure, first_step,
         rank_taken_at, gaps_told, unaccepted, read, checks_repeat, discarded_marks] = outcome;
  return {std::move(error),
          needs_body,
          epoch,
          index,
          to_check,
          read_in,
          life,
          closed,
          tenure,
          first_step,
          rank_taken_at,
          gaps_told,
          std::move(unaccepted),
          std::move(read),
          checks_repeat,
          std::move(discarded_marks)};
}

}  // namespace sluice::node

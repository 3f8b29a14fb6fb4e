#include "client/archive_calls.h"

#include "client/closed_clients.h"
#include "client/handles.h"
#include "client/mpi_presence.h"
#include "client/run_names.h"
#include "io/shortage.h"
#include "protocol/declaration.h"

namespace sluice::client {
namespace {

Writer NeverEnded(std::shared_ptr<Driver> driver, Session::WriterPtr state) {
  auto handle = std::make_shared<WriterHandle>(std::move(driver), std::move(state));
  handle->settled = true;
  return Writer(std::move(handle));
}

Result<wire::Outcome> LookAt(Driver& driver, const std::string& stream, Timeout timeout) {
  return driver.Run<wire::Outcome>(timeout, [&](Session& session, Tries& tries) {
    return session.Import(tries, {stream, 0, wire::Sync{}});
  });
}

}  // namespace

Result<wire::StreamImage> ArchiveCalls::Read(wire::ReadStream request, Timeout timeout) const {
  return driver_->Run<wire::StreamImage>(timeout, [&](Session& session, Tries& tries) {
    return session.ReadStream(tries, std::move(request));
  });
}

Result<std::vector<Covering>> ArchiveCalls::CoveringsFrom(const OpenStep& step, std::uint32_t first,
                                                          std::size_t most, Timeout timeout) {
  return step.handle_->driver->Run<std::vector<Covering>>(
      timeout, [&](Session& session, Tries& tries) {
        return session.CoveringsFrom(tries, step.handle_->state, first, most);
      });
}

std::uint64_t ArchiveCalls::FixedSumOf(const OpenStep& step) {
  return step.handle_->state->fixed_sum;
}

std::uint64_t ArchiveCalls::FingerprintOf(const Writer& writer, Step step) {
  const auto [granted, fingerprint] = writer.handle_->state->last_granted;
  return granted == step ? fingerprint : 0;
}

std::function<void()> ArchiveCalls::LaterPutBack(const OpenStep& step) {
  return [client = std::weak_ptr(step.handle_->driver), state = step.handle_->state] {
    if (const auto driver = client.lock()) {
      driver->Tell([state](Session& session) { session.UndoOpen(*state->reader, state); });
    }
  };
}

Result<bool> ArchiveCalls::RewoundSince(const OpenStep& step, Timeout timeout) const {
  const StepState& opened = *step.handle_->state;
  return LookAt(*driver_, opened.reader->stream, timeout).map([&](const wire::Outcome& now) {
    return core::AttemptOf(now.epoch) > core::AttemptOf(opened.epoch);
  });
}

Result<wire::StreamHistory> ArchiveCalls::History(wire::ReadHistory request,
                                                  Timeout timeout) const {
  return driver_->Run<wire::StreamHistory>(timeout, [&](Session& session, Tries& tries) {
    return session.ReadHistory(tries, std::move(request));
  });
}

Result<ClusterStatus> ArchiveCalls::Glance(Timeout timeout) const {
  return driver_->Run<ClusterStatus>(
      timeout, [](Session& session, Tries& tries) { return session.Glance(tries); });
}

Result<wire::StreamListing> ArchiveCalls::List(wire::ListStreams request, Timeout timeout) const {
  return driver_->Run<wire::StreamListing>(timeout, [&](Session& session, Tries& tries) {
    return session.ListStreams(tries, std::move(request));
  });
}

Result<core::Life> ArchiveCalls::LifeOf(const std::string& stream, Timeout timeout) const {
  return LookAt(*driver_, stream, timeout).map([](const wire::Outcome& outcome) {
    return outcome.life;
  });
}

Result<core::Epoch> ArchiveCalls::Import(const std::string& stream, core::Epoch epoch,
                                         wire::Import::Action action, Timeout timeout) const {
  const auto import = [&](Session& session, Tries& tries) {
    return session.Import(tries, {stream, epoch, wire::Import{std::move(action)}});
  };
  return driver_->Run<wire::Outcome>(timeout, import).map([](const wire::Outcome& outcome) {
    return outcome.epoch;
  });
}

Status ArchiveCalls::Import(wire::ImportDormant dormant, Timeout timeout) const {
  const auto import = [&](Session& session, Tries& tries) {
    return session.Import(tries, std::move(dormant));
  };
  return driver_->Run<wire::Outcome>(timeout, import).map([](const wire::Outcome&) {});
}

Result<Step> ArchiveCalls::Subscribe(const std::string& stream, const wire::JoinStream& join,
                                     Timeout timeout) const {
  Result<Step> first = driver_->Run<Step>(
      timeout, [&](Session& session, Tries& tries) { return session.Join(tries, stream, join); });
  if (first) StateRanks(stream, join.group, join.terms.ranks);
  return first;
}

Status ArchiveCalls::SetQuota(const wire::SetQuota& set, Timeout timeout) const {
  return driver_->Run<void>(
      timeout, [&](Session& session, Tries& tries) { return session.SetQuota(tries, set); });
}

Status ArchiveCalls::Rewind(const std::string& stream, const wire::Rewind& rewind,
                            Timeout timeout) const {
  return driver_->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Administer(tries, stream, rewind);
  });
}

Status ArchiveCalls::Mark(const std::string& stream, const wire::Mark& mark,
                          Timeout timeout) const {
  return driver_->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Administer(tries, stream, mark);
  });
}

Status ArchiveCalls::Claim(const std::string& stream, const wire::ClaimGroup& claim,
                           Timeout timeout) const {
  const auto send = [&](Session& session, Tries& tries) {
    return session.Import(tries, {stream, 0, claim});
  };
  return driver_->Run<wire::Outcome>(timeout, send).map([](const wire::Outcome&) {});
}

Writer ArchiveCalls::WriterWithoutLease(const std::string& stream, core::Epoch epoch,
                                        Rank participant) const {
  auto state = std::make_shared<WriterState>(WriterState{stream, participant, epoch});
  state->fixed.keeps = false;
  return NeverEnded(driver_, std::move(state));
}

Result<Writer> ArchiveCalls::OpenWithoutLease(const std::string& stream, Rank participant,
                                              const WriterOptions& options, Timeout timeout) const {
  const WriterTerms terms{RunNameOf(options.run, driver_->lone_name()), options.first_step};
  const auto open = [&](Session& session, Tries& tries) {
    return session.OpenWithoutLease(tries, stream, participant, terms);
  };
  return core::CheckName("stream", stream)
      .and_then([&] { return driver_->Run<Session::WriterPtr>(timeout, open); })
      .map([&](Session::WriterPtr state) { return NeverEnded(driver_, std::move(state)); });
}

Result<std::uint64_t> ArchiveCalls::Withhold(Writer& writer, Step step, Timeout timeout) {
  const Session::WriterPtr state = writer.handle_->state;
  const std::shared_ptr<const Schema> schema = state->schema;
  FixedGroup part;
  std::vector<Source> lacking;
  for (const auto& [gift, pieces] : state->fixed.part.For(*schema, step, UINT64_MAX)) {
    for (const std::shared_ptr<FixedPiece>& kept : pieces) {
      part.push_back(kept);
      if (gift->step != step) lacking.push_back(kept->piece);
    }
  }
  const Status given = lacking.empty() ? Status()
                                       : writer.Put(step, schema->declaration(), lacking,
                                                    {.seal = false, .timeout = timeout});
  return given.map([&] {
    const std::uint64_t hash = SumOf(part).hash;
    writer.handle_->driver->Tell([state, step](Session& /*session*/) { state->withheld = step; });
    return hash;
  });
}

Status ArchiveCalls::SealWithheld(const std::string& stream, Rank participant,
                                  const std::string& run, Step step, std::uint64_t fixed,
                                  Timeout timeout) const {
  return OpenWithoutLease(stream, participant, {run}, timeout).and_then([&](const Writer& writer) {
    writer.handle_->state->fixed = {.keeps = false, .put_by_another = fixed};
    return writer.Put(step, {}, {.timeout = timeout});
  });
}

void ArchiveCalls::NoteClosed() const {
  // This has one reference, and the client another.
  if (driver_.use_count() > 2) io::Survive([&] { client::NoteClosed(driver_); });
}

Result<Reader> ArchiveCalls::OpenReader(std::string stream, core::Consumer consumer,
                                        const ReaderOptions& options, const Caller& caller) const {
  const Status named = core::CheckName("stream", stream).and_then([&] {
    return core::CheckName("consumer group", consumer.group);
  });
  if (!named) return Fail(named.error());
  if (options.ranks && (*options.ranks <= consumer.rank || *options.ranks > kMaxRanks)) {
    return Fail(Code::kInvalidArgument,
                "consumer {} cannot be of a job with ranks={}: that must be more than its rank, "
                "and at most {}",
                consumer.rank, *options.ranks, kMaxRanks);
  }
  const std::uint32_t subscribed = driver_->subscribed_ranks().Of(stream, consumer.group);
  return Reader(std::make_shared<ReaderHandle>(
      driver_, std::make_shared<ReaderState>(
                   ReaderState{.stream = std::move(stream),
                               .consumer = std::move(consumer),
                               .ranks = options.ranks.value_or(subscribed),
                               .of_script = caller.of_script,
                               .archive = caller.archive,
                               .must_tell_of_job = caller.may_share_job && HasMpiLibrary()})));
}

void ArchiveCalls::WorkForScript(const Reader& worker) { worker.handle_->state->of_script = true; }

Status ArchiveCalls::Declare(const std::string& stream, Step step, const Declaration& declaration,
                             std::optional<Step> first_step, Timeout timeout) const {
  if (Status named = core::CheckName("stream", stream); !named) return named;
  return Schema::Of(declaration).and_then([&](const std::shared_ptr<const Schema>& schema) {
    const wire::Declare declare{
        .step = step, .declaration = {{schema->digest(), declaration}}, .first_step = first_step};
    return driver_->Run<void>(timeout, [&](Session& session, Tries& tries) {
      return session.Administer(tries, stream, declare);
    });
  });
}

void ArchiveCalls::StateRanks(const std::string& stream, const std::string& group,
                              std::uint32_t ranks) const {
  driver_->subscribed_ranks().Note(stream, group, ranks);
}

}  // namespace sluice::client

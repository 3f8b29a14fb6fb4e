// The public API: each call hands its arguments to the session, through the driver.
#include "sluice/client.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "client/archive_calls.h"
#include "client/closed_clients.h"
#include "client/convoy.h"
#include "client/handles.h"
#include "client/mpi_presence.h"
#include "client/packed_pieces.h"
#include "client/put_calls.h"
#include "client/run_names.h"
#include "client/worker_names.h"
#include "client/writing/contents.h"
#include "protocol/declaration.h"

namespace sluice {
namespace client {
namespace {

template <class T>
Session::Steps<T> Refuse(Error error) {
  co_return Fail(std::move(error));
}

bool MayLinger(WriterHandle& writer, std::span<const Source> pieces, const PutOptions& options) {
  constexpr Timeout kLeastTimeout = 1s;  // It begins only when the put has lingered.
  if (options.seal || options.buffer > 0 || options.timeout < kLeastTimeout) return false;
  const std::optional<std::uint64_t> bytes = BytesIfSmall(pieces);
  return bytes && (writer.lingering_bytes += *bytes) < kMostBatchBytes / 2;
}

Pending<void> StartPut(const std::shared_ptr<WriterHandle>& writer, Mode mode, Step step,
                       const Declaration* declaration, std::span<const Source> pieces,
                       PutOptions options, CopiesOfPieces copies = {}) {
  const auto schema =
      declaration != nullptr ? writer->SchemaOf(*declaration, options.edition) : nullptr;
  if (mode == Mode::kBlocking) options.buffer = 0;
  if (mode == Mode::kBackground && MayLinger(*writer, pieces, options)) {
    mode = Mode::kLingering;
  } else {
    writer->lingering_bytes = 0;
  }
  if (mode == Mode::kLingering && schema && *schema) {
    if (auto put = StartInConvoy(writer, step, *schema, pieces, options.timeout))
      return *std::move(put);
  }
  PutCall call{step, schema.value_or(nullptr), {pieces.begin(), pieces.end()}, options.seal};
  call.copies = std::move(copies);
  if (!schema) call.valid = Fail(schema.error());
  return StartPutCall(writer, mode, options.timeout, std::move(call), options.buffer);
}

Pending<Writer> StartOpenWriter(const std::shared_ptr<Driver>& driver, Mode mode,
                                std::string_view stream, Rank participant,
                                const WriterOptions& options, Timeout timeout) {
  const WriterTerms terms{RunNameOf(options.run, driver->lone_name()), options.first_step,
                          static_cast<std::uint32_t>(getpid())};
  if (terms.run.unnamed) EndWritersOfClosedClients(*driver, std::string(stream), participant);
  return Call<Writer>::Start(
      nullptr, driver, mode, timeout,
      [named = core::CheckName("stream", stream), stream = std::string(stream), participant, terms](
          Session& session, Tries& tries) {
        return named ? session.OpenWriter(tries, stream, participant, terms)
                     : Refuse<Session::WriterPtr>(named.error());
      },
      {.undo = [](Session& session, const Result<Session::WriterPtr>& unseen) {
        if (unseen) session.UndoOpen(**unseen);
      }});
}

Pending<void> StartEndWriter(const std::shared_ptr<WriterHandle>& writer, Mode mode,
                             core::Attachment how, Timeout timeout) {
  return Call<void>::Start(writer, mode, timeout,
                           [state = writer->state, how](Session& session, Tries& tries) {
                             return session.EndWriter(tries, state, how);
                           });
}

Pending<OpenStep> StartOpen(const std::shared_ptr<ReaderHandle>& reader, Mode mode,
                            std::optional<Step> step, Timeout timeout) {
  const auto undo = [state = reader->state](Session& session,
                                            const Result<Session::StepPtr>& unseen) {
    session.UndoOpen(*state, unseen);
  };
  const auto on_error = [handle = reader.get()](Driver& driver, const Error& error) {
    if (!IsNews(error)) return;
    driver.Tell(
        [state = handle->state, error](Session& session) { session.NoteTaken(*state, error); });
  };
  Call<OpenStep>::Hooks hooks{undo, on_error};
  std::shared_ptr<std::atomic<bool>> awaited;
  if (mode == Mode::kBackground) {
    awaited = std::make_shared<std::atomic<bool>>(false);
    hooks.ends_if_awaited = [handle = reader.get()] { return handle->state->rewind->offered(); };
    hooks.on_wait = [handle = reader.get(), awaited] {
      *awaited = true;
      if (!handle->state->rewind->offered()) return;
      handle->driver->Tell(
          [state = handle->state](Session& /*session*/) { Session::NoteAwaited(*state); });
    };
  }
  return Call<OpenStep>::Start(
      reader, mode, timeout,
      [state = reader->state, step, awaited](Session& session, Tries& tries) {
        return session.OpenAhead(tries, state, step, awaited);
      },
      std::move(hooks));
}

Result<OpenStep> Observe(const ReaderHandle& observer, std::optional<Step> step, bool unseen,
                         Timeout timeout) {
  return observer.driver
      ->Run<Session::StepPtr>(timeout,
                              [&](Session& session, Tries& tries) {
                                return session.Observe(tries, observer.state, step, unseen);
                              })
      .map([&](const Session::StepPtr& opened) {
        return OpenStep(std::make_shared<StepHandle>(observer.driver, opened));
      });
}

Pending<void> StartGet(const std::shared_ptr<StepHandle>& step, Mode mode,
                       std::span<const Target> pieces, Timeout timeout) {
  return Call<void>::Start(step, mode, timeout,
                           [state = step->state, copy = std::vector(pieces.begin(), pieces.end())](
                               Session& session, Tries& tries) mutable {
                             return session.Get(tries, state, std::move(copy));
                           });
}

Pending<void> StartRelease(const std::shared_ptr<StepHandle>& step, Mode mode, Timeout timeout) {
  return Call<void>::Start(step, mode, timeout,
                           [state = step->state](Session& session, Tries& tries) {
                             return session.Release(tries, state);
                           });
}

Status Administer(Driver& driver, std::string_view stream, wire::StreamCommand::Action action,
                  Timeout timeout) {
  if (Status named = core::CheckName("stream", stream); !named) return named;
  return driver.Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Administer(tries, std::string(stream), std::move(action));
  });
}

}  // namespace
}  // namespace client

using client::Mode;
using client::Session;
using client::Tries;

template <class T>
Pending<T>::Pending(std::unique_ptr<client::Call<T>> call) : call_(std::move(call)) {}
template <class T>
Pending<T>::Pending(Pending&& other) noexcept = default;
template <class T>
Pending<T>& Pending<T>::operator=(Pending&& other) noexcept = default;
template <class T>
Pending<T>::~Pending() = default;
template <class T>
bool Pending<T>::Done() const {
  return call_->Done();
}
template <class T>
Result<T> Pending<T>::Wait() {
  return call_->Wait();
}
template <class T>
Status Pending<T>::WaitCopied() requires std::is_void_v<T> {
  return call_->WaitCopied();
}
template <class T>
Status Pending<T>::Retry(Timeout timeout) requires std::is_void_v<T> {
  return call_->Retry(timeout);
}
template class Pending<void>;
template class Pending<OpenStep>;
template class Pending<Writer>;

Status Writer::Put(Step step, const Declaration& declaration, std::span<const Source> pieces,
                   PutOptions options) const {
  return client::StartPut(handle_, Mode::kBlocking, step, &declaration, pieces, options).Wait();
}
Status Writer::Put(Step step, std::span<const Source> pieces, PutOptions options) const {
  return client::StartPut(handle_, Mode::kBlocking, step, nullptr, pieces, options).Wait();
}
Pending<void> Writer::StartPut(Step step, const Declaration& declaration,
                               std::span<const Source> pieces, PutOptions options) const {
  return client::StartPut(handle_, Mode::kBackground, step, &declaration, pieces, options);
}
Pending<void> Writer::StartPut(Step step, std::span<const Source> pieces,
                               PutOptions options) const {
  return client::StartPut(handle_, Mode::kBackground, step, nullptr, pieces, options);
}
Status client::PackedPieces::Put(const Writer& writer, Step step, const Declaration& declaration,
                                 std::span<const Source> pieces, PutOptions options) const {
  return StartPut(writer.handle_, Mode::kBlocking, step, &declaration, pieces, options, copies_)
      .Wait();
}
Result<Declaration> Writer::AwaitRoom(Step step, Timeout timeout) const {
  return handle_->driver->Run<Declaration>(timeout, [&](Session& session, Tries& tries) {
    return session.AwaitRoom(tries, handle_->state, step);
  });
}
Status Writer::Close(Timeout timeout) const {
  return client::StartEndWriter(handle_, Mode::kBlocking, core::Attachment::kClosed, timeout)
      .Wait();
}
Pending<void> Writer::StartClose(Timeout timeout) const {
  return client::StartEndWriter(handle_, Mode::kBackground, core::Attachment::kClosed, timeout);
}
Status Writer::Detach(Timeout timeout) const {
  return client::StartEndWriter(handle_, Mode::kBlocking, core::Attachment::kDetached, timeout)
      .Wait();
}

Step OpenStep::step() const { return handle_->state->pin.step; }
std::uint32_t OpenStep::attempt() const { return handle_->state->attempt; }
std::uint64_t OpenStep::fingerprint() const { return handle_->state->fingerprint; }
const std::vector<std::vector<Rank>>& OpenStep::released() const {
  return handle_->state->released;
}
const std::vector<StepRange>& OpenStep::skipped() const { return handle_->state->skipped; }
std::uint32_t OpenStep::delivery() const { return handle_->state->delivery; }
const Declaration& OpenStep::declaration() const { return handle_->state->schema->declaration(); }
Status OpenStep::Get(std::span<const Target> pieces, Timeout timeout) const {
  return client::StartGet(handle_, Mode::kBlocking, pieces, timeout).Wait();
}
Pending<void> OpenStep::StartGet(std::span<const Target> pieces, Timeout timeout) const {
  return client::StartGet(handle_, Mode::kBackground, pieces, timeout);
}
Result<std::vector<Box>> OpenStep::Holes(std::string_view array, Timeout timeout) const {
  return handle_->driver->Run<std::vector<Box>>(timeout, [&](Session& session, Tries& tries) {
    return session.Holes(tries, handle_->state, std::string(array));
  });
}
Result<std::vector<Box>> OpenStep::HolesWithin(std::string_view array, const Box& box,
                                               Timeout timeout) const {
  return handle_->driver->Run<std::vector<Box>>(timeout, [&](Session& session, Tries& tries) {
    return session.HolesWithin(tries, handle_->state, std::string(array), box);
  });
}
Status OpenStep::Release(Timeout timeout) const {
  return client::StartRelease(handle_, Mode::kBlocking, timeout).Wait().map([this] {
    handle_->settled = true;
  });
}
Pending<void> OpenStep::StartRelease(Timeout timeout) const {
  return client::StartRelease(handle_, Mode::kBackground, timeout);
}
Status OpenStep::Unpin(Timeout timeout) const {
  return handle_->driver->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Unpin(tries, handle_->state);
  });
}
void OpenStep::PutBack() const {
  handle_->driver->Tell(
      [state = handle_->state](Session& session) { session.UndoOpen(*state->reader, state); });
}

Result<OpenStep> Reader::Open(Step step, Timeout timeout) const {
  return client::StartOpen(handle_, Mode::kBlocking, step, timeout).Wait();
}
Pending<OpenStep> Reader::StartOpen(Step step, Timeout timeout) const {
  return client::StartOpen(handle_, Mode::kBackground, step, timeout);
}
Result<OpenStep> Reader::Next(Timeout timeout) const {
  return client::StartOpen(handle_, Mode::kBlocking, std::nullopt, timeout).Wait();
}
Pending<OpenStep> Reader::StartNext(Timeout timeout) const {
  return client::StartOpen(handle_, Mode::kBackground, std::nullopt, timeout);
}
Status Reader::Release(Step step, Timeout timeout) const {
  return handle_->driver->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Release(tries, handle_->state, step);
  });
}
Result<std::vector<StepRange>> Reader::Skipped(Timeout timeout) const {
  return handle_->driver->Run<std::vector<StepRange>>(timeout, [&](Session& session, Tries& tries) {
    return session.ListSkipped(tries, handle_->state);
  });
}
Status Reader::Confirm(Timeout timeout) const {
  return handle_->driver->Run<void>(timeout, [&](Session& session, Tries& tries) {
    client::ReaderState& reader = *handle_->state;
    return reader.heard ? session.Confirm(tries, reader) : session.ConfirmPostponed(tries, reader);
  });
}
Result<bool> Reader::Postpone(Timeout timeout) const {
  return handle_->driver->Run<bool>(timeout, [&](Session& session, Tries& tries) {
    return session.Postpone(tries, *handle_->state);
  });
}

Result<std::vector<Step>> Observer::Steps(Timeout timeout) const {
  return handle_->driver->Run<std::vector<Step>>(timeout, [&](Session& session, Tries& tries) {
    return session.ListSteps(tries, handle_->state);
  });
}
Result<OpenStep> Observer::Open(Step step, Timeout timeout) const {
  return client::Observe(*handle_, step, /*unseen=*/false, timeout);
}
Result<OpenStep> Observer::Latest(Timeout timeout) const {
  return client::Observe(*handle_, std::nullopt, /*unseen=*/false, timeout);
}
Result<OpenStep> Observer::Next(Timeout timeout) const {
  return client::Observe(*handle_, std::nullopt, /*unseen=*/true, timeout);
}

Result<Client> Client::Connect(ClientOptions options) {
  return client::Driver::Create(std::move(options)).map([](std::shared_ptr<client::Driver> driver) {
    return Client(std::move(driver));
  });
}

std::string_view Client::cluster_id() const { return driver_->cluster_id(); }

Result<Writer> Client::OpenWriter(std::string_view stream, Rank participant,
                                  Timeout timeout) const {
  return OpenWriter(stream, participant, WriterOptions{}, timeout);
}
Result<Writer> Client::OpenWriter(std::string_view stream, Rank participant,
                                  const WriterOptions& options, Timeout timeout) const {
  return client::StartOpenWriter(driver_, Mode::kBlocking, stream, participant, options, timeout)
      .Wait();
}
Pending<Writer> Client::StartOpenWriter(std::string_view stream, Rank participant,
                                        Timeout timeout) const {
  return StartOpenWriter(stream, participant, WriterOptions{}, timeout);
}
Pending<Writer> Client::StartOpenWriter(std::string_view stream, Rank participant,
                                        const WriterOptions& options, Timeout timeout) const {
  return client::StartOpenWriter(driver_, Mode::kBackground, stream, participant, options, timeout);
}

Result<Reader> Client::OpenReader(std::string_view stream, std::string_view group, Rank rank,
                                  const ReaderOptions& options) const {
  return client::ArchiveCalls(*this).OpenReader(std::string(stream), {std::string(group), rank},
                                                options, {});
}

Result<Reader> Client::OpenWorker(std::string_view stream, std::string_view group,
                                  const WorkerOptions& options, Timeout timeout) const {
  if (options.time_limit.value_or(kForever) <= Timeout() || options.max_deliveries == 0U) {
    return Fail(Code::kInvalidArgument,
                "a worker's time_limit and max_deliveries must be above 0, or left out");
  }
  Result<Reader> worker = OpenReader(stream, group, 0);
  if (!worker) return worker;
  worker->handle_->state->limits = {options.time_limit.value_or(Timeout()),
                                    options.max_deliveries.value_or(0)};
  worker->handle_->state->role =
      options.stand_by ? wire::ReaderRole::kWorker : wire::ReaderRole::kHastyWorker;
  worker->handle_->state->ranks = 1;  // Workers share one rank.
  worker->handle_->worker = client::NameWorker(stream, group);
  worker->handle_->state->worker = worker->handle_->worker->name;
  worker->handle_->state->has_company = worker->handle_->worker->has_company;
  const auto join = [&](Session& session, Tries& tries) {
    return session.JoinWorkers(tries, std::string(stream), std::string(group));
  };
  return driver_->Run<Step>(timeout, join).and_then([&](Step) { return worker; });
}

Result<Step> Client::Subscribe(std::string_view stream, std::string_view group,
                               const Subscription& terms, Timeout timeout) const {
  return client::ArchiveCalls(*this).Subscribe(std::string(stream), {std::string(group), terms},
                                               timeout);
}
Status Client::Unsubscribe(std::string_view stream, std::string_view group, Timeout timeout) const {
  driver_->subscribed_ranks().Forget(stream, group);
  return driver_->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.Unsubscribe(tries, std::string(stream), std::string(group));
  });
}

Result<Observer> Client::OpenObserver(std::string_view stream) const {
  if (Status named = core::CheckName("stream", stream); !named) return Fail(named.error());
  return Observer(std::make_shared<client::ReaderHandle>(
      driver_, std::make_shared<client::ReaderState>(
                   client::ReaderState{.stream = std::string(stream),
                                       .consumer = {},
                                       .must_tell_of_job = client::HasMpiLibrary()})));
}

Status Client::Declare(std::string_view stream, Step step, const Declaration& declaration,
                       Timeout timeout) const {
  return client::ArchiveCalls(*this).Declare(std::string(stream), step, declaration, {}, timeout);
}
Status Client::CloseStream(std::string_view stream, Timeout timeout) const {
  return client::Administer(*driver_, stream, wire::CloseStream{}, timeout);
}
Status Client::Abort(std::string_view stream, Step step, Timeout timeout) const {
  return client::Administer(*driver_, stream, wire::Abort{step}, timeout);
}
Status Client::Retire(std::string_view stream, std::string_view group, std::optional<Rank> rank,
                      Timeout timeout) const {
  return client::Administer(*driver_, stream, wire::Retire{{std::string(group), rank}}, timeout);
}
Status Client::Rewind(std::string_view stream, Step first, Timeout timeout) const {
  return NewAttempt(stream, first, timeout).map([](std::uint32_t) {});
}
Result<std::uint32_t> Client::NewAttempt(std::string_view stream, Step first,
                                         Timeout timeout) const {
  return driver_->Run<core::Attempt>(timeout, [&](Session& session, Tries& tries) {
    return session.Rewind(tries, std::string(stream), first);
  });
}
Result<std::uint32_t> Client::NewAttemptIfRead(std::string_view stream, Step first,
                                               Timeout timeout) const {
  return driver_->Run<core::Attempt>(timeout, [&](Session& session, Tries& tries) {
    return session.Rewind(tries, std::string(stream), first, /*spares_steps=*/true);
  });
}
Status Client::ForgetStreams(Timeout timeout) const {
  return driver_->Run<void>(
      timeout, [](Session& session, Tries& tries) { return session.ForgetStreams(tries); });
}

Status Client::SetQuota(std::string_view streams, const Quota& quota, Timeout timeout) const {
  return client::ArchiveCalls(*this).SetQuota({std::string(streams), quota}, timeout);
}

Result<ClusterStatus> Client::GetStatus(Timeout timeout) const {
  return driver_->Run<ClusterStatus>(
      timeout, [](Session& session, Tries& tries) { return session.GetStatus(tries); });
}
Arrival Client::NextOfAny(std::span<const Reader> readers, Timeout timeout) const {
  std::vector<Session::ReaderPtr> states;
  for (const Reader& reader : readers) {
    if (reader.handle_->driver != driver_) {
      return {Fail(Code::kInvalidArgument, "reader {} belongs to another client", states.size())};
    }
    states.push_back(reader.handle_->state);
  }
  if (states.empty()) return {Fail(Code::kInvalidArgument, "there are no readers to wait for")};
  const Instant began = std::chrono::steady_clock::now();
  const auto left = [&] {
    const auto spent = std::chrono::floor<Timeout>(std::chrono::steady_clock::now() - began);
    return std::max(timeout, spent) - spent;
  };
  // Another worker may take the step first, so the Next must not wait for one.
  for (Timeout for_next{};;) {
    const Result<std::size_t> place = driver_->Run<std::size_t>(
        left(), [&](Session& session, Tries& tries) { return session.AwaitAny(tries, states); });
    if (!place) return {Fail(place.error())};
    Result<OpenStep> step = readers[*place].Next(std::min(for_next, left()));
    if (!step && step.error().code == Code::kEndOfStream) continue;  // The others may go on.
    if (step || !IsRetryable(step.error().code)) return {std::move(step), *place};
    if (left() == Timeout()) return {std::move(step)};
    if (step.error().code != Code::kNotYet) for_next += 1s;
  }
}

Result<std::vector<Statistics>> OpenStep::GetStatistics(std::span<const Region> regions,
                                                        Timeout timeout) const {
  return handle_->driver->Run<std::vector<Statistics>>(
      timeout, [&](Session& session, Tries& tries) {
        return session.GetStatistics(tries, handle_->state, {regions.begin(), regions.end()});
      });
}

Status Client::GoOnWithout(std::span<const std::uint32_t> nodes, Timeout timeout) const {
  return driver_->Run<void>(timeout, [&](Session& session, Tries& tries) {
    return session.GoOnWithout(tries, {nodes.begin(), nodes.end()});
  });
}

Status Client::AcceptLoss(Timeout timeout) const {
  return driver_->Run<void>(
      timeout, [](Session& session, Tries& tries) { return session.AcceptLoss(tries); });
}

}  // namespace sluice

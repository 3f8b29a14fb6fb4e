#include "port/data_connection.h"

#include <algorithm>

#include "base/codec.h"
#include "geometry/strided.h"

namespace sluice::port {
namespace {

using wire::DataOutcome;

// A connection that has this much scratch, or is about to, starts no more reads that need it.
constexpr std::uint32_t kScratchShareBytes = 512 * kKiB;
// A peer that lets this much pile up in replies without bodies is not reading them.
constexpr std::uint64_t kMaxUnsentHeadBytes = 512 * kKiB;
// More than a node asks for at once. They are on the heap.
constexpr std::uint64_t kMostUnsentRebuiltBytes = 8 * kMiB;
// Smaller fragments are worth keeping in cache for their readers.
constexpr std::uint32_t kLeastStagedBytes = 32 * kKiB;
constexpr std::uint32_t kStallsThatEndTrickle = 8;

// Even an empty reply counts, so that one connection cannot fill the flash queue.
std::uint32_t ShareFor(std::uint64_t reply_bytes) {
  constexpr std::uint64_t kLeastBytes = 8 * kKiB;
  return static_cast<std::uint32_t>(std::max(reply_bytes, kLeastBytes));
}

}  // namespace

// Owns a reply's body until the channel is done with it.
class DataConnection::UnsentRead {
 public:
  UnsentRead(std::weak_ptr<DataConnection> connection, store::ReadAnswer answer,
             std::uint32_t share, std::uint32_t body_bytes)
      : connection_(std::move(connection)),
        answer_(std::move(answer)),
        share_(share),
        body_bytes_(body_bytes) {}
  UnsentRead(const UnsentRead&) = delete;
  UnsentRead& operator=(const UnsentRead&) = delete;
  ~UnsentRead() {
    if (const auto connection = connection_.lock()) connection->EndRead(share_, body_bytes_);
  }

  [[nodiscard]] const store::Spans& body() const { return answer_.body; }

 private:
  std::weak_ptr<DataConnection> connection_;
  store::ReadAnswer answer_;
  std::uint32_t share_;
  std::uint32_t body_bytes_;
};

void DataConnection::Start() {
  channel_->Limit(wire::kMaxDataHeadBytes, wire::kMaxDataBodyBytes);
  channel_->Start(*this);
}

std::uint32_t DataConnection::CountStall() {
  NoteSendProgress();
  const std::uint64_t received = channel_->ReceivedBytes();
  // Pings from a peer that takes no replies are not progress.
  const bool receiving = std::exchange(last_received_, received) != received && arrival_;
  if (receiving && !arrival_->trickle) {
    arrival_->trickle = server_.served.trickles.Note(arrival_->what.fragment.put);
  }
  if (arrival_ && !receiving && stalls_ >= kStallsThatEndTrickle) arrival_->trickle.reset();
  if (!Transferring() || (receiving && unsent_body_bytes_ == 0)) return stalls_ = 0;
  return ++stalls_;
}

io::Landing DataConnection::OnHead(ByteView head, std::size_t body_bytes) {
  const Result<wire::DataRequest> request = Decode<wire::DataRequest>(head);
  const auto* store = request ? std::get_if<wire::StoreFragment>(&request->what) : nullptr;
  const bool well_formed = store != nullptr ? store::IsFragmentLength(store->length) &&
                                                  body_bytes == store::BodyBytes(store->length)
                                            : request && body_bytes == 0;
  if (!well_formed || Flooding()) {
    Close();
  } else if (store != nullptr) {
    return BeginStore(request->id, *store);
  } else if (store::FragmentToRead(*request) != nullptr ||
             std::holds_alternative<wire::AskDirectory>(request->what) ||
             std::holds_alternative<wire::RebuildFragment>(request->what)) {
    BeginRead(*request, head);
  } else if (std::holds_alternative<wire::ReadNotice>(request->what) && server_.notice) {
    Reply(request->id, DataOutcome::kDone, {.body = {*server_.notice}, .owner = server_.notice});
  } else if (const auto* ping = std::get_if<wire::PaddedPing>(&request->what)) {
    const auto echo = std::make_shared<Bytes>(ping->padding);
    Reply(request->id, DataOutcome::kDone, {.body = {*echo}, .owner = echo});
  } else {
    Reply(request->id, DataOutcome::kDone);
  }
  return {};
}

void DataConnection::OnBody() {
  const std::unique_ptr<Arrival> arrival = std::move(arrival_);
  const Instant now = server_.loop.Now();
  server_.served.precedence.NoteFragment(arrival->what.length, now);
  for (auto& [card, outlet] : server_.outlets) outlet.NoteStored(arrival->what.length);
  server_.served.received_bytes.fetch_add(arrival->what.length, std::memory_order_relaxed);
  Reply(arrival->request, FinishStore(*arrival), {},
        {.body = now - arrival->began, .large = arrival->what.length >= Outlet::kLeastBytes});
}

io::Landing DataConnection::BeginStore(std::uint64_t request, const wire::StoreFragment& what) {
  arrival_ = std::make_unique<Arrival>(Arrival{
      request, what, server_.served.index.Reserve(what.fragment, what.length), server_.loop.Now()});
  server_.on_transfer();
  server_.served.NoteRank();
  server_.served.precedence.NoteFragment(what.length, arrival_->began);
  const std::optional<store::RecordPin>& room = arrival_->reservation.room;
  if (!room) return {};
  // The kernel reads the memory that it receives into, and the arena's is cold.
  if (server_.for_arrivals && what.length >= kLeastStagedBytes &&
      geometry::Scatterer::Streams(geometry::Scatterer::kEndless)) {
    arrival_->staged = server_.for_arrivals->TryTake(store::BodyBytes(what.length));
  }
  return arrival_->staged ? io::Landing{*arrival_->staged} : room->Body();
}

DataOutcome DataConnection::FinishStore(Arrival& arrival) {
  store::FragmentIndex& index = server_.served.index;
  const auto& [id, length] = arrival.what;
  auto& [state, room] = arrival.reservation;
  if (room) {
    state = arrival.staged ? index.Commit(id, std::move(*room), *arrival.staged)
                           : index.Commit(id, std::move(*room));
    server_.served.arrivals.Note(id.generation);
  } else if (state == store::Storing::kHeld && index.Find(id).copies.length != length) {
    return DataOutcome::kFailed;  // The copy that made this one needless has gone since.
  }
  if (state == store::Storing::kHeld) return DataOutcome::kDone;
  return state == store::Storing::kFull ? DataOutcome::kFull : DataOutcome::kInvalid;
}

void DataConnection::BeginRead(const wire::DataRequest& request, ByteView head) {
  if (++reads_ > wire::kMaxReadsInFlight) {
    Close();
    return;
  }
  if (const auto* what = std::get_if<wire::AskDirectory>(&request.what)) {
    return AskDirectory(request.id, *what);
  }
  if (const auto* what = std::get_if<wire::RebuildFragment>(&request.what)) {
    if (!server_.served.rebuild || unsent_body_bytes_ > kMostUnsentRebuiltBytes)
      return Answer(request.id, {DataOutcome::kFailed}, 0);
    return server_.served.rebuild(*what, AnswerLater(request.id));
  }
  const auto* blocks = std::get_if<wire::ReadBlocks>(&request.what);
  const bool for_repair = blocks != nullptr && blocks->for_repair;
  if (!for_repair) server_.served.NoteRank();
  if (request.way_back) outlet().NoteReport(*request.way_back);
  if (request.routing.holder != kNoNode) return StandIn(request);
  if (const std::optional<std::uint8_t> stand_in = StandInFor(request)) {
    EndRead(0, 0);
    return Send({request.id, DataOutcome::kCrowded, server_.self, 0, 0, *stand_in}, {});
  }
  if (wire::BytesRead(request.what) >= Outlet::kLeastBytes && outlet().MustWait()) {
    return WaitInLine(request, head, for_repair);
  }
  ReadFromStore(request, head, {});
}

// It stays encoded, which is far smaller.
void DataConnection::WaitInLine(const wire::DataRequest& request, ByteView head, bool for_repair) {
  auto serve = [this, head = Bytes(head.begin(), head.end()), since = server_.loop.Now()] {
    ReadFromStore(Decode<wire::DataRequest>(head).value(), head, server_.loop.Now() - since);
  };
  outlet().Add({weak_from_this(), std::move(serve), wire::BytesRead(request.what), head.size()},
               for_repair);
}

Outlet& DataConnection::outlet() {
  if (outlet_ == nullptr) {
    const std::string card = channel_->PeerIsOnThisHost() ? "" : channel_->OwnHost();
    store::Served& served = server_.served;
    outlet_ =
        &server_.outlets.try_emplace(card, server_.loop, served.precedence, served.paces.Of(card))
             .first->second;
  }
  return *outlet_;
}

void DataConnection::ReadFromStore(const wire::DataRequest& request, ByteView head,
                                   Duration in_line) {
  const bool may_take_scratch = waiting_.empty() && scratch_share_ < kScratchShareBytes;
  auto begun =
      server_.served.reads.Begin(request, head, may_take_scratch, server_.for_replies.get());
  if (auto* answer = std::get_if<store::ReadAnswer>(&begun)) {
    const std::uint32_t share = answer->scratch ? ShareFor(answer->scratch->size()) : 0;
    scratch_share_ += share;
    Answer(request.id, std::move(*answer), share, {.in_line = in_line});
    return;
  }
  waiting_.push_back({request.id, std::get<store::ReadService::Deferred>(std::move(begun)),
                      server_.loop.Now(), in_line});
  ResumeReads();
}

std::optional<std::uint8_t> DataConnection::StandInFor(const wire::DataRequest& request) const {
  const std::uint64_t bytes = wire::BytesRead(request.what);
  if (request.routing.insists || bytes < CrowdMeter::kLeastBytes) return std::nullopt;
  return server_.crowd.Note(ChecksumOf(Encode(request.what)), bytes, key_,
                            request.routing.stand_ins, server_.loop.Now());
}

void DataConnection::StandIn(const wire::DataRequest& request) {
  if (!server_.served.stand_in) return Answer(request.id, {DataOutcome::kFailed}, 0);
  server_.served.stand_in(request, AnswerLater(request.id));
}

void DataConnection::AskDirectory(std::uint64_t request, const wire::AskDirectory& what) {
  if (!server_.served.directory) return Answer(request, {DataOutcome::kInvalid}, 0);
  if (scratch_share_ >= kScratchShareBytes) return Answer(request, {DataOutcome::kFailed}, 0);
  server_.served.directory(what.question, AnswerLater(request));
}

store::Served::OnBody DataConnection::AnswerLater(std::uint64_t request) {
  io::Loop& loop = server_.loop;
  const auto answer = [weak = weak_from_this(), id = request,
                       asked_at = loop.Now()](const io::ScratchPool::Lease& body) {
    const auto self = weak.lock();
    if (!self) return;
    if (!body) return self->Answer(id, {DataOutcome::kFailed}, 0);
    const std::uint32_t share = ShareFor(body->size());
    self->scratch_share_ += share;
    self->Answer(id, {.body = {*body}, .scratch = body}, share,
                 {.held = self->server_.loop.Now() - asked_at});
  };
  return [&loop, answer](io::ScratchPool::Lease body) {
    loop.Post([answer, body = std::move(body)] { answer(body); });
  };
}

void DataConnection::ResumeReads() {
  for (; !waiting_.empty() && scratch_share_ < kScratchShareBytes; waiting_.pop_front()) {
    WaitingRead& next = waiting_.front();
    const std::uint32_t share = ShareFor(next.read->plan().reply_bytes());
    scratch_share_ += share;
    server_.served.reads.Resume(std::move(next.read),
                                {&server_.loop, weak_from_this(),
                                 [this, request = next.request, share, asked_at = next.asked_at,
                                  in_line = next.in_line](store::ReadAnswer answer) {
                                   Answer(
                                       request, std::move(answer), share,
                                       {.held = server_.loop.Now() - asked_at, .in_line = in_line});
                                 }});
  }
}

void DataConnection::Answer(std::uint64_t request, store::ReadAnswer answer, std::uint32_t share,
                            ReplyTimes times) {
  std::uint32_t body_bytes = 0;
  for (const ByteSpan span : answer.body) body_bytes += static_cast<std::uint32_t>(span.size());
  if (body_bytes == 0) {
    EndRead(share, 0);
    return Reply(request, answer.outcome, {}, times);
  }
  auto read =
      std::make_shared<const UnsentRead>(weak_from_this(), std::move(answer), share, body_bytes);
  unsent_body_bytes_ += body_bytes;
  server_.served.sent_bytes.fetch_add(body_bytes, std::memory_order_relaxed);
  server_.on_transfer();
  io::Frame frame;
  frame.body.assign(read->body().begin(), read->body().end());
  frame.owner = std::move(read);
  times.large = body_bytes >= Outlet::kLeastBytes;
  Reply(request, DataOutcome::kDone, std::move(frame), times);
  if (times.large) outlet().NoteSent({shared_from_this(), channel_.get()}, body_bytes);
}

// May be called from inside the channel, which ResumeReads never calls.
void DataConnection::EndRead(std::uint32_t share, std::uint32_t body_bytes) {
  --reads_;
  scratch_share_ -= share;
  unsent_body_bytes_ -= body_bytes;
  if (body_bytes > 0) stalls_ = 0;
  ResumeReads();
}

void DataConnection::Reply(std::uint64_t request, DataOutcome outcome, io::Frame frame,
                           ReplyTimes times) {
  const auto micros = [](Duration time) {
    return static_cast<std::uint32_t>(std::min<Duration>(time, 1h) / 1us);
  };
  wire::DataReply reply{request, outcome, server_.self, micros(times.held), micros(times.body)};
  const bool waited = times.in_line > 0s;
  if (times.large || waited) {
    reply.stamp = {wire::ClockMicros(server_.loop.Now()), micros(times.in_line),
                   waited && outlet().BesidePuts()};
  }
  Send(reply, std::move(frame));
}

void DataConnection::Send(const wire::DataReply& reply, io::Frame frame) {
  frame.head = Encode(reply);
  NoteSendProgress();
  channel_->Send(std::move(frame));
  last_unsent_ = channel_->UnsentBytes();
}

void DataConnection::NoteSendProgress() {
  const std::size_t unsent = channel_->UnsentBytes();
  if (unsent < std::exchange(last_unsent_, unsent)) stalls_ = 0;
}

bool DataConnection::Flooding() const {
  return channel_->UnsentBytes() > unsent_body_bytes_ + kMaxUnsentHeadBytes;
}

}  // namespace sluice::port

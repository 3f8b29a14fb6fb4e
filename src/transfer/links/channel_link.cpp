#include "transfer/links/channel_link.h"

#include <algorithm>

#include "base/codec.h"
#include "base/periods.h"
#include "io/jam.h"
#include "io/shortage.h"

namespace sluice::transfer {
namespace {

// Leaves room under the node's limit for what is only told.
constexpr std::size_t kMaxSent = wire::kMaxReadsInFlight / 2;
// To ask about losses costs a system call, which a quicker request is spared.
constexpr Duration kLeastLossyTrip = 1ms;
// A node owes nothing while this host's own card drops what it is to answer. That time still counts
// a little, since the queue may be this node's alone, and never drain.
constexpr int kLeniencyToRefused = 16;

}  // namespace

ChannelLink::ChannelLink(io::Loop& loop, const wire::Credentials& credentials, Observer& observer,
                         NodeId node, io::Way way)
    : loop_(loop),
      credentials_(credentials),
      observer_(observer),
      node_(node),
      way_(std::move(way)) {}

void ChannelLink::Ask(Call& call, CardLoads::Load load) {
  Adopt(call, next_id_);
  waiting_.emplace(next_id_++, Entry{&call, std::move(load)});
  SendWaiting();
}

// Pings are owed answers too. Where those are slow, each would otherwise lead to the next for ever.
void ChannelLink::Tell(Request request) {
  if (std::holds_alternative<wire::DataPing>(request)) {
    if (sent_.contains(ping_id_)) return;
    ping_id_ = next_id_;
    excuse_.Renew();
  }
  const std::uint64_t id = next_id_++;
  sent_.emplace(id, Entry{});
  Connection().Send({Encode(wire::DataRequest{id, std::move(request)})});
}

void ChannelLink::Disconnect() {
  DropConnection();
  // Later, because the calls of a cancelled transfer go one after another.
  if (waiting_.empty()) return;
  io::Survive([&] { loop_.Post(lifetime_.Guard([this] { SendWaiting(); })); });
}

void ChannelLink::MoveTo(io::Way way) {
  way_ = std::move(way);
  Disconnect();
}

void ChannelLink::GiveUp(const std::string& why) {
  Abandon();
  observer_.OnFailure(node_, why);
  FailAbandoned();
}

void ChannelLink::Abandon() {
  DropConnection();
  failed_.merge(waiting_);
  silence_.End();
  observer_.addresses().Forget(node_);
}

Call* ChannelLink::TakeAbandoned() {
  if (failed_.empty()) return nullptr;
  Call* const call = failed_.extract(failed_.begin()).mapped().call;
  Release(*call);
  return call;
}

void ChannelLink::FailAbandoned() {
  while (Call* const call = TakeAbandoned()) call->OnAnswer(std::nullopt);
}

// Any call may withdraw any other, and move the rest from one list to the other.
void ChannelLink::Shun() {
  std::vector<std::uint64_t> ids;
  for (const Entries* entries : {&sent_, &waiting_}) {
    for (const auto& [id, entry] : *entries) ids.push_back(id);
  }
  for (const std::uint64_t id : ids) {
    const Entries& entries = sent_.contains(id) ? sent_ : waiting_;
    const auto entry = entries.find(id);
    if (entry != entries.end() && entry->second.call != nullptr) entry->second.call->OnShunned();
  }
}

Duration ChannelLink::Listen(Duration awake) {
  if (silence_.length() >= io::kLeastJam && channel_ && io::WaitsAtCard(*channel_)) silence_.End();
  if (const io::QueueDelay* const delay = observer_.addresses().delay())
    awake = excuse_.Deduct(awake, delay->At(loop_.Now()));
  if (silence_.length() >= kLeastSilence && channel_ && channel_->RefusedByCard()) {
    awake /= kLeniencyToRefused;
  }
  silence_.Listen(channel_.get(), awake);
  const auto leaving = FirstLeaving();
  for (const auto first : {leaving, FirstLanding()}) {
    for (const auto& [id, entry] : std::ranges::subrange(first, sent_.end())) {
      if (entry.call != nullptr) entry.call->OnMoved();
    }
  }
  if (!busy() || leaving != sent_.end()) silence_.End();
  if (silence_.length() == 0s) excuse_.Renew();
  return silence_.length();
}

// A socket takes whole fragments at once, and a slow link then needs seconds for them. The kernel
// of a stopped node acknowledges bytes too, so only a backlog shows life by shrinking.
ChannelLink::Entries::iterator ChannelLink::FirstLeaving() {
  const std::uint64_t before = delivered_bytes_;
  if (sent_.empty()) {
    delivered_bytes_ = pushed_bytes_;  // All is answered, which spares a system call.
  } else if (channel_ && before < pushed_bytes_) {
    delivered_bytes_ = pushed_bytes_ - std::min<std::uint64_t>(channel_->UndeliveredBytes(),
                                                               pushed_bytes_ - before);
  }
  if (!std::exchange(had_backlog_, delivered_bytes_ < pushed_bytes_) || delivered_bytes_ == before)
    return sent_.end();
  return std::ranges::find_if(sent_,
                              [&](const auto& entry) { return entry.second.ends_at > before; });
}

ChannelLink::Entries::iterator ChannelLink::FirstLanding() {
  const std::uint64_t received = channel_ ? channel_->ReceivedBytes() : 0;
  const bool grew = std::exchange(received_bytes_, received) < received;
  return grew && landing_ ? sent_.find(landing_->id) : sent_.end();
}

io::Landing ChannelLink::OnHead(ByteView head, std::size_t body_bytes) {
  const Result<wire::DataReply> reply = Decode<wire::DataReply>(head);
  const auto entry = reply ? sent_.find(reply->id) : sent_.end();
  if (entry == sent_.end()) {
    GiveUp("it sent a reply that makes no sense");
  } else if (reply->from.node != node_) {
    GiveUp(fmt::format("node {} has that address now", reply->from.node));
  } else if (body_bytes == 0) {
    Deliver(*reply);
  } else {
    landing_ = *reply;
    entry->second.reply_began = channel_->LastArrival();
    if (entry->second.call != nullptr) return entry->second.call->Land(body_bytes);
  }
  return {};
}

void ChannelLink::OnBody() { Deliver(*std::exchange(landing_, std::nullopt)); }

void ChannelLink::OnClosed(const Error& why) {
  // A connection that once worked may just be stale, as after a restart: dial again, once.
  bool hopeless = busy() && channel_->ReceivedBytes() == 0;
  for (auto& [id, entry] : sent_) hopeless |= std::exchange(entry.saw_close, true);
  if (hopeless) {
    GiveUp(why.message);
  } else {
    Disconnect();
  }
}

io::Channel& ChannelLink::Connection() {
  if (!channel_) {
    const Address address = observer_.addresses().Find(node_, way_.to);
    unnoted_ = address == way_.to;
    std::unique_ptr<io::Channel> connecting = loop_.ConnectFrom(way_.from, address);
    connecting->ProbeRarely();
    channel_ = wire::DialOver(loop_, std::move(connecting), address, credentials_);
    channel_->Limit(wire::kMaxDataHeadBytes, wire::kMaxDataBodyBytes);
    channel_->Start(*this);
  }
  return *channel_;
}

void ChannelLink::SendWaiting() {
  while (!waiting_.empty() && sent_.size() < kMaxSent) {
    Entry& entry = sent_.insert(waiting_.extract(waiting_.begin())).position->second;
    auto [spans, owner, lendable] = entry.call->MakePayload();
    io::Frame frame{Encode(RequestOf(*entry.call)), std::move(spans), std::move(owner), lendable};
    if (!frame.body.empty()) {
      // An owner of this frame alone, whose end shows that the channel has let go of the body.
      frame.owner = std::make_shared<std::shared_ptr<const void>>(std::move(frame.owner));
      entry.unsent_body = frame.owner;
    }
    for (const ByteView span : frame.body) pushed_bytes_ += span.size();
    entry.ends_at = pushed_bytes_;
    entry.follows = sent_.size() > 1;
    entry.awaited_connection = Connection().ReceivedBytes() == 0;
    entry.sent_at = loop_.Now();
    channel_->Send(std::move(frame));
  }
}

std::optional<RoundTrip> ChannelLink::RoundTripOf(const Entry& entry,
                                                  const wire::DataReply& reply) {
  if (!entry.sent_at) return std::nullopt;
  const Instant ended = channel_->LastArrival();
  const wire::ReplyStamp stamp = reply.stamp.value_or(wire::ReplyStamp());
  const Duration in_line = stamp.in_line_us * 1us;
  const Duration whole = ended - *entry.sent_at - reply.held_us * 1us - in_line;
  if (whole <= 0s) return std::nullopt;  // The clock was set meanwhile.
  const Instant began = entry.reply_began.value_or(ended);
  const Duration bodies = reply.body_us * 1us + (ended - began);
  RoundTrip trip{.whole = whole,
                 .streaming = entry.follows ? whole : std::clamp<Duration>(bodies, 0s, whole),
                 .in_line = in_line,
                 .beside_puts = stamp.beside_puts};
  if (reply.stamp) {
    const std::uint32_t asked_us =
        stamp.clock_us - reply.held_us - stamp.in_line_us - reply.body_us;
    trip.crossings = {asked_us - wire::ClockMicros(*entry.sent_at),
                      wire::ClockMicros(began) - stamp.clock_us, stamp.clock_us};
  }
  if (whole >= kLeastLossyTrip) {
    const std::uint64_t losses = channel_->Losses();
    trip.met_loss = std::exchange(losses_, losses) < losses;
  }
  return trip;
}

void ChannelLink::Deliver(const wire::DataReply& reply) {
  const Entry entry = std::move(sent_.extract(reply.id).mapped());
  if (!on_this_host_) on_this_host_ = channel_->PeerIsOnThisHost();
  Reply answer{reply.outcome, reply.from, {}, reply.stand_in, *on_this_host_, way_.card};
  (entry.awaited_connection ? answer.first_trip : answer.round_trip) = RoundTripOf(entry, reply);
  io::QueueDelay* const delay = observer_.addresses().delay();
  if (const auto& trip = answer.round_trip ? answer.round_trip : answer.first_trip; trip && delay)
    delay->Note(trip->whole, entry.awaited_connection, channel_->LastArrival());
  if (std::exchange(unnoted_, false)) observer_.addresses().Note(node_, way_.to, channel_->Peer());
  if (!entry.unsent_body.expired()) Disconnect();
  observer_.OnReply(node_);
  if (entry.call != nullptr) {
    Release(*entry.call);
    entry.call->OnAnswer(answer);
  }
  SendWaiting();
}

void ChannelLink::Cancel(std::uint64_t id) {
  waiting_.erase(id);
  failed_.erase(id);
  const auto entry = sent_.find(id);
  if (entry == sent_.end()) return;
  entry->second.call = nullptr;
  // Only its destruction stops a channel in the middle of someone's memory.
  if (!entry->second.unsent_body.expired() || (landing_ && landing_->id == id)) Disconnect();
}

void ChannelLink::DropConnection() {
  channel_.reset();
  landing_.reset();
  on_this_host_.reset();
  losses_ = 0;
  silence_.ForgetChannel();
  delivered_bytes_ = pushed_bytes_;
  had_backlog_ = false;
  std::erase_if(sent_, [](const auto& entry) { return entry.second.call == nullptr; });
  waiting_.merge(sent_);
}

}  // namespace sluice::transfer

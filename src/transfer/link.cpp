#include "transfer/link.h"

#include <algorithm>

#include "base/codec.h"

namespace sluice::transfer {
namespace {

// Leaves room under the node's limit for what is only told.
constexpr std::size_t kMaxSent = wire::kMaxReadsInFlight / 2;
// Two clocks drift apart by a microsecond in this time, at most.
constexpr Duration kDriftPeriod = 5ms;

}  // namespace

Call::~Call() {
  if (link_ != nullptr) link_->Cancel(id_);
}

Link::Link(io::Loop& loop, const wire::Credentials& credentials, Observer& observer, NodeId node,
           Address address)
    : loop_(loop),
      credentials_(credentials),
      observer_(observer),
      node_(node),
      address_(std::move(address)) {}

void Link::Ask(Call& call) {
  Check(call.link_ == nullptr, "a call is with one node at a time");
  call.link_ = this;
  call.id_ = next_id_++;
  waiting_.emplace(call.id_, Entry{&call});
  SendWaiting();
}

void Link::Tell(Request request) {
  const std::uint64_t id = next_id_++;
  sent_.emplace(id, Entry{});
  Connection().Send({Encode(wire::DataRequest{id, std::move(request)})});
}

void Link::Disconnect() {
  DropConnection();
  // Later, because the calls of a cancelled transfer go one after another.
  if (!waiting_.empty()) loop_.Post(lifetime_.Guard([this] { SendWaiting(); }));
}

void Link::MoveTo(Address address) {
  address_ = std::move(address);
  Disconnect();
}

void Link::GiveUp(const std::string& why) {
  DropConnection();
  failed_.merge(waiting_);
  observer_.OnFailure(node_, why);
  while (!failed_.empty()) {
    Call& call = *failed_.extract(failed_.begin()).mapped().call;
    call.link_ = nullptr;
    call.OnAnswer(std::nullopt);
  }
}

bool Link::Unhurried() const {
  return waiting_.empty() && std::ranges::all_of(sent_, [](const auto& entry) {
           return entry.second.call != nullptr && entry.second.call->Unhurried();
         });
}

bool Link::Progressed() {
  if (!channel_) return false;
  const std::uint64_t received = std::exchange(seen_received_bytes_, channel_->ReceivedBytes());
  const std::size_t unsent = std::exchange(seen_unsent_bytes_, channel_->UnsentBytes());
  return seen_received_bytes_ > received || seen_unsent_bytes_ < unsent;
}

io::Landing Link::OnHead(ByteView head, std::size_t body_bytes) {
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
    if (entry->second.call != nullptr) return entry->second.call->Land(body_bytes);
  }
  return {};
}

void Link::OnBody() { Deliver(*std::exchange(landing_, std::nullopt)); }

void Link::OnClosed(const Error& why) {
  // A connection that once worked may just be stale, as after a restart: dial again, once.
  bool hopeless = busy() && channel_->ReceivedBytes() == 0;
  for (auto& [id, entry] : sent_) hopeless |= std::exchange(entry.saw_close, true);
  if (hopeless) {
    GiveUp(why.message);
  } else {
    Disconnect();
  }
}

io::Channel& Link::Connection() {
  if (!channel_) {
    channel_ = wire::Dial(loop_, address_, credentials_);
    channel_->Limit(wire::kMaxDataHeadBytes, wire::kMaxDataBodyBytes);
    channel_->Start(*this);
  }
  return *channel_;
}

void Link::SendWaiting() {
  while (!waiting_.empty() && sent_.size() < kMaxSent) {
    auto& [id, entry] = *sent_.insert(waiting_.extract(waiting_.begin())).position;
    io::Frame frame = entry.call->MakeFrame(id);
    if (!frame.body.empty()) {
      // An owner of this frame alone, whose end shows that the channel has let go of the body.
      frame.owner = std::make_shared<std::shared_ptr<const void>>(std::move(frame.owner));
      entry.unsent_body = frame.owner;
    }
    Connection().Send(std::move(frame));
  }
}

void Link::Deliver(const wire::DataReply& reply) {
  const Entry entry = sent_.extract(reply.id).mapped();
  TimeReturn(reply.sent_at);
  if (!entry.unsent_body.expired()) Disconnect();
  observer_.OnReply(node_);
  if (entry.call != nullptr) {
    entry.call->link_ = nullptr;
    entry.call->OnAnswer(reply);
  }
  SendWaiting();
}

// The clocks' offset is unknown, but the quickest reply has it too, and stood in no queue.
void Link::TimeReturn(std::uint32_t sent_at) {
  const Instant now = loop_.Now();
  const std::uint32_t lag = wire::Stamp(now) - sent_at;
  const auto drift = static_cast<std::uint32_t>(now.time_since_epoch() / kDriftPeriod -
                                                last_reply_at_.time_since_epoch() / kDriftPeriod);
  const std::int32_t excess =
      least_lag_ ? std::max(static_cast<std::int32_t>(lag - *least_lag_ - drift), 0) : 0;
  least_lag_ = lag - excess;
  last_reply_at_ = now;
  return_delay_ = excess * 1us;
}

void Link::Cancel(std::uint64_t id) {
  waiting_.erase(id);
  failed_.erase(id);
  const auto entry = sent_.find(id);
  if (entry == sent_.end()) return;
  entry->second.call = nullptr;
  // Only its destruction stops a channel in the middle of someone's memory.
  if (!entry->second.unsent_body.expired() || (landing_ && landing_->id == id)) Disconnect();
}

void Link::DropConnection() {
  channel_.reset();
  landing_.reset();
  least_lag_.reset();
  seen_received_bytes_ = 0;
  seen_unsent_bytes_ = 0;
  std::erase_if(sent_, [](const auto& entry) { return entry.second.call == nullptr; });
  waiting_.merge(sent_);
}

}  // namespace sluice::transfer

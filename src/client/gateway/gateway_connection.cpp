#include "client/gateway/gateway_connection.h"

#include "base/codec.h"
#include "wire/control_messages.h"

namespace sluice::client {

GatewayConnection::GatewayConnection(std::unique_ptr<io::Channel> channel, io::Receiver& user)
    : channel_(std::move(channel)), user_(&user) {
  channel_->Limit(wire::kMaxReplyBytes, 0);
  channel_->Start(*this);
}

void GatewayConnection::Leave(std::map<std::uint64_t, OnHeld> listeners) {
  user_ = nullptr;
  listeners_ = std::move(listeners);
}

io::Landing GatewayConnection::OnHead(ByteView head, std::size_t body_bytes) {
  if (user_ != nullptr) return user_->OnHead(head, body_bytes);
  const Result<wire::Reply> reply = Decode<wire::Reply>(head);
  const auto* pong = reply ? std::get_if<wire::Pong>(&reply->what) : nullptr;
  if (pong == nullptr || !pong->held) return {};
  const auto listener = listeners_.find(pong->held->first);
  if (listener != listeners_.end()) listener->second(pong->held->second);
  return {};
}

void GatewayConnection::OnClosed(const Error& why) {
  if (user_ != nullptr) return user_->OnClosed(why);
  channel_.reset();
}

}  // namespace sluice::client

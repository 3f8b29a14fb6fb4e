// The caller sends Hello, the listener Challenge, the caller Proof and then its frames. Each proof
// is an HMAC of its sender's role, the whole Hello, and the listener's nonce and version. So it
// cannot be replayed or reflected, and nobody in between can choose the version.
#include "wire/handshake.h"

#include <sodium.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "base/growable.h"
#include "io/ways.h"
#include "sluice/client.h"

namespace sluice::wire {
namespace {

constexpr std::size_t kMaxStrangerHeadBytes = 512;
constexpr std::size_t kMaxQuotedBytes = 200;
constexpr Duration kStrangerPatience = 5s;
// Longer, because a listener that is paused or has thousands of callers is no stranger's trick.
constexpr Duration kListenerPatience = 20s;
// The peer hangs up once it has read a refusal. One that doesn't is not waited for.
constexpr Duration kRefusalPatience = 500ms;

constexpr const char* kWrongKey = "the caller and the node hold different cluster keys";

// Whoever is refused names both releases. Callers from before these versions do not.
constexpr Versions kFirstToNameReleases{.clients = {5, 5}, .peers = 6};
constexpr const char* kNamelessReleases = "0.5.0 or earlier";

using Nonce = std::array<std::uint64_t, 2>;
using Mac = std::array<std::byte, crypto_auth_hmacsha256_BYTES>;

// Every message of the handshake. This layout never changes, so that any two releases can tell each
// other their versions; `rest` is read only if those are equal.
struct Envelope {
  std::string magic;
  std::uint32_t version = 0;
  Bytes rest;
};
constexpr std::string_view kMagic = "sluice";

struct Hello {
  std::string cluster_id;
  Nonce nonce{};
  Protocol protocol{};
  VersionRange versions{};
};
struct Challenge {
  Nonce nonce{};
  Mac mac{};
  std::uint32_t version = 0;  // The newest that both speak.
};
struct Proof {
  Mac mac{};
};
struct Refusal {
  std::string reason;
  std::string release{};
};
using Message = std::variant<Hello, Challenge, Proof, Refusal>;

enum class Role : std::uint8_t { kCaller, kListener };

struct Transcript {
  Bytes hello;  // As it was sent, with any fields that this release does not know.
  Nonce listener{};
  std::uint32_t version = 0;
};

VersionRange RangeOf(const Versions& spoken, Protocol protocol) {
  return protocol == Protocol::kPeers ? VersionRange{spoken.peers, spoken.peers} : spoken.clients;
}

// A stranger's words, made fit for a log.
std::string Printable(std::string text) {
  text.resize(std::min(text.size(), kMaxQuotedBytes));
  std::ranges::replace_if(
      text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return text;
}

std::string Mismatch(const Hello& caller, const VersionRange& node) {
  const auto text = [](const VersionRange& range) {
    return range.oldest == range.newest
               ? fmt::format("version {}", range.newest)
               : fmt::format("versions {} to {}", range.oldest, range.newest);
  };
  std::string_view advice = "link the program with the library of the nodes' release";
  if (caller.protocol == Protocol::kPeers) advice = "run the same release on every node";
  std::string why = fmt::format("the caller speaks protocol {} and the node {}; {}",
                                text(caller.versions), text(node), advice);
  const std::uint32_t first_naming = RangeOf(kFirstToNameReleases, caller.protocol).oldest;
  if (caller.versions.newest >= first_naming) return why;
  return fmt::format("{} (the caller is Sluice {} and the node {})", why, kNamelessReleases,
                     Version());
}

class GuardedChannel final : public io::Channel, private io::Receiver {
 public:
  GuardedChannel(io::Loop& loop, std::unique_ptr<io::Channel> inner, Role role,
                 const Credentials& credentials, const Versions& spoken, std::string peer)
      : inner_(std::move(inner)),
        pending_(std::make_unique<Pending>(loop, role, credentials, spoken, std::move(peer))) {
    inner_->Limit(kMaxStrangerHeadBytes, 0);
  }

  void Call(Protocol protocol) {
    const Hello hello{pending_->credentials.cluster_id, NewNonce(), protocol,
                      RangeOf(pending_->spoken, protocol)};
    pending_->transcript.hello = codec::EncodeGrowable(Message(hello));
    Say(hello);
  }

  void Start(io::Receiver& receiver) override {
    receiver_ = &receiver;
    inner_->Start(*this);
    CloseAfter(pending_->role == Role::kCaller ? kListenerPatience : kStrangerPatience);
  }

  void Send(io::Frame frame) override {
    if (!pending_) return inner_->Send(std::move(frame));
    pending_->held_bytes += frame.head.size();
    for (const ByteView part : frame.body) pending_->held_bytes += part.size();
    pending_->held.push_back(std::move(frame));
  }

  void Limit(std::size_t head_bytes, std::size_t body_bytes) override {
    if (!pending_) return inner_->Limit(head_bytes, body_bytes);
    pending_->limit = {head_bytes, body_bytes};
  }

  void Resume() override { inner_->Resume(); }
  void GiveWay() override { inner_->GiveWay(); }
  [[nodiscard]] Duration WaitForShare() const override { return inner_->WaitForShare(); }

  [[nodiscard]] std::size_t UnsentBytes() const override {
    return pending_ ? pending_->held_bytes : inner_->UnsentBytes();
  }
  [[nodiscard]] std::size_t UndeliveredBytes() const override {
    return pending_ ? pending_->held_bytes : inner_->UndeliveredBytes();
  }

  [[nodiscard]] std::optional<std::size_t> BytesAtCard() const override {
    return inner_->BytesAtCard();
  }
  [[nodiscard]] bool RefusedByCard() const override { return inner_->RefusedByCard(); }
  [[nodiscard]] std::uint64_t Losses() const override { return inner_->Losses(); }
  [[nodiscard]] Instant LastArrival() const override { return inner_->LastArrival(); }
  [[nodiscard]] Address Peer() const override { return inner_->Peer(); }
  [[nodiscard]] std::string OwnHost() const override { return inner_->OwnHost(); }
  [[nodiscard]] bool PeerIsOnThisHost() const override { return inner_->PeerIsOnThisHost(); }

  [[nodiscard]] std::uint64_t ReceivedBytes() const override {
    return pending_ ? 0 : inner_->ReceivedBytes() - received_before_proof_;
  }

 private:
  // All that is needed only until the peer has proved itself.
  struct Pending {
    Pending(io::Loop& on, Role as, Credentials own, const Versions& versions, std::string other)
        : loop(on),
          role(as),
          credentials(std::move(own)),
          spoken(versions),
          peer(std::move(other)) {}

    io::Loop& loop;
    Role role;
    Credentials credentials;
    Versions spoken;
    std::string peer;
    Transcript transcript;
    bool challenged = false;
    std::optional<std::string> refusal;
    std::vector<io::Frame> held;
    std::size_t held_bytes = 0;
    std::pair<std::size_t, std::size_t> limit{std::numeric_limits<std::size_t>::max(),
                                              std::numeric_limits<std::size_t>::max()};
    io::Lifetime timers;
  };

  io::Landing OnHead(ByteView head, std::size_t body_bytes) override {
    if (!pending_) return receiver_->OnHead(head, body_bytes);
    if (!pending_->refusal) Read(head);
    return {};
  }

  void OnBody() override { receiver_->OnBody(); }
  bool MayGather(std::size_t head_bytes) override { return receiver_->MayGather(head_bytes); }

  void OnClosed(const Error& why) override {
    if (!pending_) return receiver_->OnClosed(why);
    Close(why);
  }

  void Read(ByteView head) {
    const auto envelope = Decode<Envelope>(head);
    if (!envelope || envelope->magic != kMagic) return Refuse("the peer does not speak Sluice");
    if (envelope->version != kHandshakeVersion) {
      const bool calling = pending_->role == Role::kCaller;
      return Refuse(fmt::format("the caller speaks protocol version {} and the node version {}",
                                calling ? kHandshakeVersion : envelope->version,
                                calling ? envelope->version : kHandshakeVersion));
    }
    const auto message = codec::DecodeGrowable<Message>(envelope->rest);
    if (!message) return Refuse("the handshake is malformed");
    if (pending_->transcript.hello.empty()) pending_->transcript.hello = envelope->rest;
    std::visit([this](const auto& kind) { On(kind); }, *message);
  }

  void On(const Hello& hello) {
    if (!Expect(Role::kListener, false)) return;
    if (hello.cluster_id != pending_->credentials.cluster_id) {
      return Refuse(fmt::format("the caller wants cluster '{}' but the node belongs to '{}'",
                                Printable(hello.cluster_id), pending_->credentials.cluster_id));
    }
    if (hello.protocol > Protocol::kPeers) return Refuse("the node does not know that protocol");
    const VersionRange own = RangeOf(pending_->spoken, hello.protocol);
    Transcript& transcript = pending_->transcript;
    transcript.version = std::min(own.newest, hello.versions.newest);
    if (transcript.version < std::max(own.oldest, hello.versions.oldest)) {
      return Refuse(Mismatch(hello, own));
    }
    transcript.listener = NewNonce();
    pending_->challenged = true;
    Say(Challenge{transcript.listener, MacOf(Role::kListener), transcript.version});
  }

  void On(const Challenge& challenge) {
    if (!Expect(Role::kCaller, false)) return;
    pending_->transcript.listener = challenge.nonce;
    pending_->transcript.version = challenge.version;
    if (!Verify(challenge.mac, Role::kListener)) return;
    Say(Proof{MacOf(Role::kCaller)});
    Open();
  }

  void On(const Proof& proof) {
    if (Expect(Role::kListener, true) && Verify(proof.mac, Role::kCaller)) Open();
  }

  void On(const Refusal& refusal) {
    pending_->refusal = Printable(refusal.reason);
    if (refusal.release != Version()) {
      const std::string other =
          refusal.release.empty() ? kNamelessReleases : Printable(refusal.release);
      *pending_->refusal += fmt::format(" (that is Sluice {}, and this is {})", other, Version());
    }
    Close({});
  }

  bool Expect(Role role, bool challenged) {
    const bool expected = pending_->role == role && pending_->challenged == challenged;
    if (!expected) Refuse("the handshake is out of order");
    return expected;
  }

  bool Verify(const Mac& mac, Role prover) {
    const bool proved = sodium_memcmp(mac.data(), MacOf(prover).data(), mac.size()) == 0;
    if (!proved) Refuse(kWrongKey);
    return proved;
  }

  // HMAC-SHA-256 has one implementation in libsodium, so it needs no sodium_init and its globals.
  [[nodiscard]] Mac MacOf(Role prover) const {
    static_assert(sizeof(Credentials::key) == crypto_auth_hmacsha256_KEYBYTES);
    const Bytes text = Encode(std::pair(prover, pending_->transcript));
    Mac mac{};
    crypto_auth_hmacsha256(
        reinterpret_cast<unsigned char*>(mac.data()),
        reinterpret_cast<const unsigned char*>(text.data()), text.size(),
        reinterpret_cast<const unsigned char*>(pending_->credentials.key.data()));
    return mac;
  }

  Nonce NewNonce() { return {pending_->loop.Random(), pending_->loop.Random()}; }

  void Say(const Message& message) {
    inner_->Send(
        {Encode(Envelope{std::string(kMagic), kHandshakeVersion, codec::EncodeGrowable(message)})});
  }

  void Open() {
    const std::unique_ptr<Pending> done = std::move(pending_);
    // The proof itself counts, as a sign of life.
    received_before_proof_ = inner_->ReceivedBytes() - 1;
    inner_->Limit(done->limit.first, done->limit.second);
    for (io::Frame& frame : done->held) inner_->Send(std::move(frame));
  }

  // The receiver is told later: it would destroy the channel, and the reason with it.
  void Refuse(std::string reason) {
    Say(Refusal{reason, std::string(Version())});
    pending_->refusal = std::move(reason);
    CloseAfter(kRefusalPatience);
  }

  void CloseAfter(Duration patience) {
    pending_->loop.After(patience, pending_->timers.Guard([this] {
      if (!inner_) return;
      Close({Code::kUnavailable, pending_->peer + " did not finish the handshake in time"});
    }));
  }

  void Close(Error why) {
    if (pending_->refusal) {
      why = {Code::kDenied, fmt::format("the connection with {} was refused: {}", pending_->peer,
                                        *pending_->refusal)};
    }
    inner_.reset();
    receiver_->OnClosed(why);
  }

  std::unique_ptr<io::Channel> inner_;
  std::unique_ptr<Pending> pending_;  // Stays, if the handshake fails.
  io::Receiver* receiver_ = nullptr;
  std::uint64_t received_before_proof_ = 0;
};

}  // namespace

std::unique_ptr<io::Channel> Dial(io::Loop& loop, const Address& address,
                                  const Credentials& credentials, Protocol protocol,
                                  const Versions& spoken) {
  return DialOver(loop, loop.Connect(address), address, credentials, protocol, spoken);
}

std::unique_ptr<io::Channel> DialAnyCard(io::Loop& loop, const Address& address,
                                         std::span<const Card> cards, std::size_t turn,
                                         const Credentials& credentials, Protocol protocol) {
  return DialOver(loop, io::ConnectByAny(loop, io::WaysTo(loop, address, cards), turn), address,
                  credentials, protocol);
}

std::unique_ptr<io::Channel> DialOver(io::Loop& loop, std::unique_ptr<io::Channel> connecting,
                                      const Address& address, const Credentials& credentials,
                                      Protocol protocol, const Versions& spoken) {
  auto channel = std::make_unique<GuardedChannel>(loop, std::move(connecting), Role::kCaller,
                                                  credentials, spoken, FormatAddress(address));
  channel->Call(protocol);
  return channel;
}

std::unique_ptr<io::Channel> Admit(io::Loop& loop, std::unique_ptr<io::Channel> accepted,
                                   const Credentials& credentials, const Versions& spoken) {
  return std::make_unique<GuardedChannel>(loop, std::move(accepted), Role::kListener, credentials,
                                          spoken, "a caller");
}

bool IsWrongKey(const Error& error) {
  return error.code == Code::kDenied && error.message.ends_with(kWrongKey);
}

}  // namespace sluice::wire

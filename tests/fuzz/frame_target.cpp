// Bytes on a socket, which arrive in any pieces. The frame reader must make of them what a plain
// reading of the whole does.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

#include "fuzz/target.h"
#include "io/tcp_channel.h"

namespace sluice::fuzz {
namespace {

constexpr std::size_t kMostHeadBytes = 16 * kKiB;
constexpr std::size_t kMostBodyBytes = 48 * kKiB;

struct Traffic {
  std::vector<std::pair<std::uint16_t, std::uint16_t>> frames;  // The sizes of head and body.
  Bytes junk{};
  std::uint16_t torn_bytes = 0;
  // These two are taken in turn, again and again.
  std::vector<std::uint16_t> writes{};
  std::vector<std::uint16_t> spans{};  // A body lands in spans of this size. With 0 it is skipped.
};

struct Frame {
  Bytes head;
  Bytes body;
  bool operator==(const Frame&) const = default;
};

std::size_t InTurn(const std::vector<std::uint16_t>& sizes, std::size_t turn) {
  return sizes.empty() ? UINT16_MAX : sizes[turn % sizes.size()];
}

Bytes ContentsOf(const Traffic& traffic) {
  constexpr std::size_t kEnough = 256 * kKiB;
  Bytes out;
  sim::Rng rng(1);
  for (const auto& [head, body] : traffic.frames) {
    const io::FramePrefix prefix{head, body};
    std::ranges::copy(std::as_bytes(std::span(&prefix, 1)), std::back_inserter(out));
    std::generate_n(std::back_inserter(out), head + body,
                    [&] { return static_cast<std::byte>(rng.Next()); });
    if (out.size() > kEnough) break;
  }
  std::ranges::copy(traffic.junk, std::back_inserter(out));
  out.resize(out.size() - std::min<std::size_t>(traffic.torn_bytes, out.size()));
  return out;
}

// Takes the whole frames off the front, up to one that is too large.
std::vector<Frame> ReadPlainly(ByteView& bytes, const Traffic& traffic) {
  std::vector<Frame> frames;
  for (io::FramePrefix prefix{}; bytes.size() >= sizeof prefix;) {
    std::memcpy(&prefix, bytes.data(), sizeof prefix);
    const std::size_t head = prefix.head_bytes;
    const std::size_t body = prefix.body_bytes;
    const ByteView rest = bytes.subspan(sizeof prefix);
    if (head > kMostHeadBytes || body > kMostBodyBytes || head + body > rest.size()) break;
    const ByteView kept = rest.subspan(head, InTurn(traffic.spans, frames.size()) > 0 ? body : 0);
    frames.push_back({{rest.data(), rest.data() + head}, {kept.begin(), kept.end()}});
    bytes = rest.subspan(head + body);
  }
  return frames;
}

class Collector final : public io::Receiver {
 public:
  explicit Collector(const Traffic& traffic) : traffic_(traffic) {}

  std::vector<Frame> frames;
  bool closed = false;

 private:
  io::Landing OnHead(ByteView head, std::size_t body_bytes) override {
    Check(!closed && !arriving_, "a head follows the end of a frame");
    const std::size_t span = InTurn(traffic_.spans, frames.size());
    Frame& frame = arriving_.emplace(Frame{{head.begin(), head.end()}, {}});
    frame.body.resize(span > 0 ? body_bytes : 0);
    io::Landing landing;
    for (ByteSpan rest = frame.body; !rest.empty(); rest = rest.subspan(landing.back().size())) {
      landing.push_back(rest.first(std::min(span, rest.size())));
    }
    if (body_bytes == 0) OnBody();
    return landing;
  }
  void OnBody() override { frames.push_back(std::exchange(arriving_, std::nullopt).value()); }
  void OnClosed(const Error& /*why*/) override { closed = true; }

  const Traffic& traffic_;
  std::optional<Frame> arriving_;
};

std::pair<io::Descriptor, io::Descriptor> Connected() {
  io::Endpoint place = io::Resolve({"127.0.0.1", 0}).value().front();
  const io::Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  io::Descriptor sender(socket(AF_INET, SOCK_STREAM, 0));
  Check(bind(listener.get(), place.get(), place.length) == 0 && listen(listener.get(), 1) == 0 &&
            getsockname(listener.get(), place.get(), &place.length) == 0 &&
            connect(sender.get(), place.get(), place.length) == 0,
        "two sockets are connected");
  io::SetOption(sender, IPPROTO_TCP, TCP_NODELAY, 1);
  io::SetOption(sender, SOL_SOCKET, SO_LINGER, linger{1, 0});  // Its port is free again at once.
  io::Descriptor accepted(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
  return {std::move(sender), std::move(accepted)};
}

bool Accepts(const Traffic& traffic) {
  constexpr std::size_t kMostSmallWrites = 200;
  auto [sender, accepted] = Connected();
  const std::unique_ptr<io::EventLoop> loop = io::EventLoop::Create().value();
  Collector collector(traffic);
  io::TcpChannel channel(dynamic_cast<io::EpollLoop&>(*loop), std::move(accepted));
  channel.Limit(kMostHeadBytes, kMostBodyBytes);
  channel.Start(collector);

  const Bytes contents = ContentsOf(traffic);
  ByteView unsent = contents;
  for (std::size_t turn = 0; !unsent.empty() && !collector.closed; ++turn) {
    const std::size_t size = turn < kMostSmallWrites ? InTurn(traffic.writes, turn) : unsent.size();
    const ssize_t sent = send(sender.get(), unsent.data(), std::min(size, unsent.size()),
                              MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent > 0) unsent = unsent.subspan(sent);
    loop->RunOnce(0s);
  }
  while (!collector.closed && channel.ReceivedBytes() < contents.size()) loop->RunOnce(1ms);
  sender = io::Descriptor();
  while (!collector.closed) loop->RunOnce(1ms);

  ByteView unread = contents;
  Check(collector.frames == ReadPlainly(unread, traffic), "frames arrive whole, once and in order");
  return unread.empty();
}

Corpus<Traffic> Traffics() {
  return {{{{{3, 0}, {0, 0}, {9000, 5}, {2, 40000}, {1, 20000}, {7, 7}}},
           {.frames = {{3, 9}, {5, 20000}, {4, 300}}, .writes = {1, 5, 4000}, .spans = {0, 7, 1}}},
          {{.frames = {{3, 9}}, .torn_bytes = 1},
           {{{1, 1}, {kMostHeadBytes + 1, 0}, {1, 1}}},
           {{{0, kMostBodyBytes + 1}}}}};
}

}  // namespace

FuzzTarget FrameTarget() { return StructuredTarget("frame", Accepts, Traffics); }

}  // namespace sluice::fuzz

// Callers without the key, or that speak nonsense, on the ports of the test's own cluster.
#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <limits>
#include <random>

#include "base/codec.h"
#include "cluster/harness/flow_test.h"
#include "io/descriptor.h"
#include "io/event_loop.h"
#include "io/send_queue.h"
#include "wire/cluster_file.h"
#include "wire/control_messages.h"
#include "wire/data_messages.h"

namespace sluice::test {
namespace {

// A plain TCP connection, which has proved nothing.
class Socket {
 public:
  explicit Socket(const Address& address) {
    sockaddr_in peer{.sin_family = AF_INET, .sin_port = htons(address.port)};
    Check(::inet_pton(AF_INET, address.host.c_str(), &peer.sin_addr) == 1, "the host is numeric");
    EXPECT_EQ(::connect(socket_.get(), reinterpret_cast<sockaddr*>(&peer), sizeof peer), 0);
  }

  // The node may hang up before it has all.
  Socket& Send(ByteView bytes) {
    ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    return *this;
  }
  Socket& SendPrefix(std::uint32_t head_bytes, std::uint32_t body_bytes) {
    const io::FramePrefix prefix{head_bytes, body_bytes};
    return Send(std::as_bytes(std::span(&prefix, 1)));
  }

  // What the node said before it hung up. Empty if it does not.
  std::optional<std::string> LastWords() {
    std::string words;
    pollfd readable{.fd = socket_.get(), .events = POLLIN};
    for (std::array<char, 512> chunk{}; ::poll(&readable, 1, kPatience.count()) == 1;) {
      const ssize_t length = ::recv(socket_.get(), chunk.data(), chunk.size(), 0);
      if (length <= 0) return words;
      words.append(chunk.data(), length);
    }
    return std::nullopt;
  }

 private:
  io::Descriptor socket_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
};

// A connection that holds the key, and then sends whatever the test likes.
class Insider final : io::Receiver {
 public:
  Insider(const Address& address, const wire::Credentials& credentials)
      : channel_(wire::Dial(*loop_, address, credentials)) {
    channel_->Start(*this);
  }

  void Send(Bytes head, ByteView body = {}) { channel_->Send({std::move(head), {body}}); }
  [[nodiscard]] bool IsCutOff() {
    return RunUntil([this] { return closed_; });
  }
  [[nodiscard]] std::optional<Bytes> FirstReply() {
    std::ignore = RunUntil([this] { return reply_ || closed_; });
    return reply_;
  }

 private:
  bool RunUntil(const std::function<bool()>& holds) {
    const Instant deadline = loop_->Now() + kPatience;
    while (!holds() && loop_->Now() < deadline) loop_->RunOnce(100ms);
    return holds();
  }
  io::Landing OnHead(ByteView head, std::size_t /*body_bytes*/) override {
    if (!reply_) reply_.emplace(head.begin(), head.end());
    return {};
  }
  void OnClosed(const Error& /*why*/) override { closed_ = true; }

  std::unique_ptr<io::EventLoop> loop_ = Must(io::EventLoop::Create());
  std::unique_ptr<io::Channel> channel_;
  std::optional<Bytes> reply_;
  bool closed_ = false;
};

Bytes Noise(std::size_t length) {
  std::mt19937 random(length);
  Bytes noise(length);
  std::ranges::generate(noise, [&] { return std::byte(random()); });
  return noise;
}

// Steps pass through the cluster throughout each test, and none may fail.
class Strangers : public FlowTest {
 protected:
  void SetUp() override {
    Start();
    file_ = Must(wire::ReadClusterFile(cluster().cluster_file()));
    traffic_ = StartTraffic();
  }
  void TearDown() override {
    if (traffic_) {
      EXPECT_TRUE(Ok(traffic_->AwaitProgress()));
      EXPECT_TRUE(Ok(traffic_->Finish()));
    }
    FlowTest::TearDown();
  }

  [[nodiscard]] const wire::ClusterFile& file() const { return file_; }
  [[nodiscard]] Address ControlPort() const { return file_.founders[0]; }
  [[nodiscard]] Address DataPort() const {
    Insider insider(ControlPort(), file_.credentials);
    insider.Send(Encode(wire::ControlMessage(wire::Request{.what = wire::Ping{}})));
    return std::get<ClusterMap>(Must(Decode<wire::Reply>(insider.FirstReply().value())).what)
        .nodes[0]
        .data;
  }
  Result<Client> ConnectWith(const wire::ClusterFile& forged) {
    const std::string path = scratch() / "forged.json";
    Must(wire::WriteClusterFile(path, forged));
    return Client::Connect({.cluster_file = path, .connect_timeout = kPatience});
  }

 private:
  wire::ClusterFile file_;
  std::unique_ptr<Traffic> traffic_;
};

TEST_F(Strangers, WithTheWrongKeyAreToldSo) {
  wire::ClusterFile forged = file();
  forged.credentials.key[0] ^= std::byte{1};
  EXPECT_TRUE(FailsWith(ConnectWith(forged), Code::kDenied, "different cluster keys"));
  Insider data(DataPort(), forged.credentials);
  data.Send(Encode(wire::DataRequest{}));
  EXPECT_EQ(data.FirstReply(), std::nullopt);
}

TEST_F(Strangers, FromAnotherClusterAreToldSo) {
  wire::ClusterFile forged = file();
  forged.credentials = wire::NewCredentials();
  EXPECT_TRUE(FailsWith(ConnectWith(forged), Code::kDenied, file().credentials.cluster_id));
}

TEST_F(Strangers, WithAnotherProtocolVersionAreToldBoth) {
  struct Envelope {
    std::string magic = "sluice";
    std::uint32_t version = 99;
    Bytes rest;
  };
  const Bytes hello = Encode(Envelope{});
  EXPECT_THAT(Socket(ControlPort()).SendPrefix(hello.size(), 0).Send(hello).LastWords(),
              testing::Optional(testing::HasSubstr(
                  fmt::format("version 99 and the node version {}", wire::kHandshakeVersion))));
}

TEST_F(Strangers, ThatSendNonsenseOrHugeFramesAreCutOff) {
  constexpr std::uint32_t kHuge = std::numeric_limits<std::uint32_t>::max();
  const std::string_view http = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";
  for (const Address& port : {ControlPort(), DataPort()}) {
    EXPECT_TRUE(Socket(port).Send(std::as_bytes(std::span(http))).LastWords());
    EXPECT_TRUE(Socket(port).Send(Noise(100'000)).LastWords());
    EXPECT_TRUE(Socket(port).SendPrefix(64, 0).Send(Noise(64)).LastWords());
    EXPECT_TRUE(Socket(port).SendPrefix(kHuge, 0).LastWords());
    EXPECT_TRUE(Socket(port).SendPrefix(0, kHuge).LastWords());
  }
}

TEST_F(Strangers, ThatIdleAreCutOffAndKeepNobodyOut) {
  std::vector<Socket> idle;
  for (const Address& port : {ControlPort(), DataPort()}) {
    for (int count = 0; count < 200; ++count) idle.emplace_back(port);
    idle.back().SendPrefix(64, 0);
  }
  Flow newcomer = NewFlow();
  EXPECT_TRUE(Ok(newcomer.Produce(0)));
  EXPECT_TRUE(Ok(newcomer.Consume(0)));
  for (Socket& socket : idle) ASSERT_EQ(socket.LastWords(), "");
}

TEST_F(Strangers, WithTheKeyAreStillCutOffForMalformedOrOversizedFrames) {
  const Bytes body(wire::kMaxDataBodyBytes + 1);
  const auto cut_off = [&](const Address& port, Bytes head, ByteView payload = {}) {
    Insider insider(port, file().credentials);
    insider.Send(std::move(head), payload);
    return insider.IsCutOff();
  };
  for (const Address& port : {ControlPort(), DataPort()}) {
    EXPECT_TRUE(cut_off(port, {}));
    EXPECT_TRUE(cut_off(port, Noise(1000)));
    EXPECT_TRUE(cut_off(port, Bytes(wire::kMaxRequestBytes + 1)));
  }
  EXPECT_TRUE(cut_off(ControlPort(), Encode(wire::ControlMessage(wire::LinkCheck{})), body));
  EXPECT_TRUE(cut_off(DataPort(), Encode(wire::DataRequest{.what = wire::StoreFragment{}}), body));
}

}  // namespace
}  // namespace sluice::test

// Compares the loop with the least that Asio could do for the same job: an echo of small frames
// over several connections, on one thread. Also times large bodies and weighs idle connections.
// Usage: asio_echo asio|loop|bulk|idle CONNECTIONS
#include <malloc.h>

#include <deque>
#include <thread>
#include <utility>

#include <boost/asio.hpp>

#include "io/event_loop.h"

using namespace sluice;
using Clock = std::chrono::steady_clock;
using boost::asio::ip::tcp;

constexpr long kMessages = 300'000;
long messages = 0;

struct AsioEnd {
  explicit AsioEnd(boost::asio::io_context& context) : socket(context) {}
  void Say() { socket.write_some(boost::asio::buffer(memory, 40)); }
  void Listen() {
    socket.async_read_some(boost::asio::buffer(memory), [this](auto, auto) {
      ++messages;
      Say();
      Listen();
    });
  }
  tcp::socket socket;
  char memory[4096]{};
};

struct LoopEnd final : io::Receiver {
  void Adopt(std::unique_ptr<io::Channel> adopted) { (channel = std::move(adopted))->Start(*this); }
  io::Landing OnHead(ByteView, std::size_t body_bytes) override {
    if (body_bytes > 0) return {ByteSpan(landing)};
    ++messages;
    channel->Send({Bytes(32), {ByteView(body)}});
    return {};
  }
  void OnBody() override { channel->Send({Bytes(8)}); }
  void OnClosed(const Error&) override {}
  Bytes body;
  Bytes landing;
  std::unique_ptr<io::Channel> channel;
};

template <class Turn>
void Time(Turn turn) {
  const auto start = Clock::now();
  while (messages < kMessages) turn();
  fmt::print("{:.0f} ns a message\n", double((Clock::now() - start).count()) / messages);
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  const std::size_t count = std::stoul(argv[2]);
  if (mode == "asio") {
    boost::asio::io_context context(1);
    tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
    std::deque<AsioEnd> ends;
    for (std::size_t i = 0; i < count; ++i) {
      ends.emplace_back(context).socket.connect(acceptor.local_endpoint());
      acceptor.accept(ends.emplace_back(context).socket);
      ends.back().Say();
    }
    for (AsioEnd& end : ends) end.socket.set_option(tcp::no_delay(true)), end.Listen();
    Time([&] { context.run_one(); });
    return 0;
  }
  const bool bulk = mode == "bulk";
  const auto loop = io::EventLoop::Create().value();
  const auto other = io::EventLoop::Create().value();
  const auto listener =
      io::Listener::Bind({bulk ? other.get() : loop.get()}, {"127.0.0.1", 0}).value();
  std::vector<LoopEnd> callers(count), served(count);
  std::size_t accepted = 0;
  listener->Start([&](auto, auto channel) {
    served[accepted].landing.resize(bulk ? 256 * kKiB : 0);
    served[accepted++].Adopt(std::move(channel));
  });
  const std::size_t heap = mallinfo2().uordblks;
  for (LoopEnd& end : callers) {
    end.body.resize(bulk ? 256 * kKiB : 0);
    end.Adopt(loop->Connect({"127.0.0.1", listener->port()}));
    for (int i = 0; i < (bulk ? 4 : mode == "loop"); ++i)
      end.channel->Send({Bytes(32), {ByteView(end.body)}});
    if (mode == "idle") loop->RunOnce(0s);
  }
  if (mode == "idle") {
    while (accepted < count) loop->RunOnce(1ms);
    fmt::print("{} heap bytes a channel\n", (mallinfo2().uordblks - heap) / (2 * count));
    return 0;
  }
  std::thread server([&] { other->Run(); });
  Time([&] { loop->RunOnce(1s); });
  other->Stop();
  server.join();
}

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <atomic>
#include <cstring>
#include <thread>

#include <CLI/CLI.hpp>

#include "bare.h"
#include "wire/settings_file.h"

namespace sluice::bare {
namespace {

std::pair<io::Descriptor, io::Endpoint> SocketFor(const Address& address) {
  const io::Endpoints endpoints = io::Resolve(address);
  if (!endpoints) Panic(address.host + ": " + endpoints.error().message);
  io::Descriptor socket = io::OpenSocket(endpoints->front());
  fcntl(socket.get(), F_SETFL, 0);
  return {std::move(socket), endpoints->front()};
}

Result<bench::HostBytes> ShareOf(const std::string& workload_file, const LoadOptions& options) {
  return wire::ReadText(workload_file)
      .and_then(bench::ParseWorkload)
      .map([&](const bench::Workload& workload) {
        return bench::BytesOfHost(workload, bench::Decomposition(workload),
                                  {.hosts = options.hosts, .host_index = options.host_index});
      });
}

}  // namespace

std::byte* ColdMemory(std::size_t bytes) {
  static std::atomic<std::size_t> next;
  static std::byte* const memory = [] {
    void* at = mmap(nullptr, kGiB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    Check(at != MAP_FAILED, "there is a gibibyte of memory");
    madvise(at, kGiB, MADV_HUGEPAGE);
    return static_cast<std::byte*>(std::memset(at, 1, kGiB));
  }();
  return memory + next.fetch_add(bytes) % (kGiB - kMostRequestBytes);
}

io::Descriptor Listen(std::uint16_t port) {
  auto [socket, endpoint] = SocketFor({"0.0.0.0", port});
  io::SetOption(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  Check(bind(socket.get(), endpoint.get(), endpoint.length) == 0 &&
            listen(socket.get(), SOMAXCONN) == 0,
        "the port is free");
  return std::move(socket);
}

io::Descriptor Connect(const Address& address) {
  const auto give_up = std::chrono::steady_clock::now() + 60s;
  for (; std::chrono::steady_clock::now() < give_up; std::this_thread::sleep_for(100ms)) {
    auto [socket, endpoint] = SocketFor(address);
    if (connect(socket.get(), endpoint.get(), endpoint.length) == 0) return std::move(socket);
  }
  Panic("cannot connect to " + FormatAddress(address));
}

}  // namespace sluice::bare

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using namespace sluice::bare;    // NOLINT(google-build-using-namespace)
  CLI::App app("What plain TCP needs for a step");
  app.require_subcommand(1);
  std::uint16_t port = 7200;
  app.add_option("--port", port, "Of the servers. The next is the coordinator's");

  std::size_t threads = 2;
  CLI::App* serve = app.add_subcommand("serve", "On each staging machine");
  serve->add_option("--threads", threads)->check(CLI::PositiveNumber);

  LoadOptions options;
  std::vector<std::string> nodes;
  CLI::App* load = app.add_subcommand("load", "On each rank machine, all at once");
  load->add_option("--nodes", nodes)->delimiter(',')->allow_extra_args(false)->required();
  load->add_option("--hosts", options.hosts)->check(CLI::PositiveNumber);
  load->add_option("--host-index", options.host_index);
  load->add_option("--coordinator", options.coordinator.host, "The name of host 0")->required();
  std::uint64_t megabytes = 0;
  std::string workload_file;
  CLI::App* bytes = load->add_option_group("Bytes")->require_option(1);
  bytes->add_option("--megabytes", megabytes, "Of every host in a step");
  bytes->add_option("--workload", workload_file, "Each host moves what its ranks there would");
  load->add_option("--data-fragments", options.data_fragments, "For each of parity: 1 is a mirror")
      ->check(CLI::PositiveNumber);
  load->add_option("--steps", options.steps, "After an untimed one");
  load->add_option("PLAN", options.plans)->required();
  CLI11_PARSE(app, argc, argv);

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  std::ignore = ColdMemory(0);
  if (*serve) Serve(port, threads);

  for (const std::string& node : nodes) options.nodes.push_back({node, port});
  options.coordinator.port = port + 1;
  sluice::Result<sluice::bench::HostBytes> share = {{megabytes * 1'000'000, megabytes * 1'000'000}};
  if (!workload_file.empty()) share = ShareOf(workload_file, options);
  const sluice::Status done = share.and_then([&](const auto& own) {
    options.bytes = own;
    return Load(options);
  });
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 2;
}

#include "check_limits.h"

#include <netinet/in.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <ranges>

#include "base/text.h"
#include "io/sockets.h"
#include "launch/machine.h"
#include "wire/cluster_file.h"

namespace sluice::cli {
namespace {

constexpr const char* kShm = "/dev/shm";
constexpr std::uint64_t kLeastFreeShm = kMiB;
constexpr std::uint64_t kNodesFilesPerClient = 3;
constexpr std::uint64_t kModelsOwnFiles = 64;

// Connecting a datagram socket sends nothing.
std::uint64_t MtuTowards(const std::string& address) {
  const io::Endpoints found = wire::ParseAddress(address).and_then(io::Resolve);
  if (!found) return 0;
  const io::Endpoint& node = found->front();
  const bool six = node.storage.ss_family == AF_INET6;
  const io::Descriptor probe(::socket(node.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int mtu = 0;
  socklen_t length = sizeof mtu;
  if (::connect(probe.get(), node.get(), node.length) != 0) return 0;
  ::getsockopt(probe.get(), six ? int{IPPROTO_IPV6} : int{IPPROTO_IP}, six ? IPV6_MTU : IP_MTU,
               &mtu, &length);
  return static_cast<std::uint64_t>(mtu);
}

using Limit = std::uint64_t HostLimits::*;

const HostLimits& Least(std::span<const HostLimits> hosts, Limit limit) {
  return *std::ranges::min_element(hosts, {}, limit);
}

}  // namespace

HostLimits HostLimits::Here(const ClusterStatus& cluster) {
  HostLimits here;
  const std::string name = launch::HostName();
  name.copy(here.name.data(), here.name.size() - 1);
  const auto shm = launch::MemoryRoom::Of(kShm);
  here.shm_bytes = shm.total;
  here.shm_free = ::access(kShm, W_OK) == 0 ? shm.free : 0;
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  here.soft_files = files.rlim_cur;
  here.hard_files = files.rlim_max;
  std::ifstream("/proc/sys/net/ipv4/neigh/default/gc_thresh3") >> here.neighbours;
  // A node on this host is reached by the loopback.
  const auto far = std::ranges::find_if(cluster.nodes, [&](const NodeStatus& node) {
    return node.host != name || &node == &cluster.nodes.back();
  });
  if (far != cluster.nodes.end()) here.mtu = MtuTowards(far->address);
  return here;
}

std::string HostLimits::host() const {
  return Escaped(std::string_view(name.begin(), std::ranges::find(name, '\0')));
}

std::string DescribeLimits(std::span<const HostLimits> hosts) {
  const auto least = [&](Limit limit) { return Least(hosts, limit).*limit; };
  const auto shown = [&](Limit limit) {
    return least(limit) == 0 ? std::string("unknown") : std::to_string(least(limit));
  };
  return fmt::format("/dev/shm {}, open files {} (hard {}), table of neighbours {}, MTU {}",
                     FormatSize(least(&HostLimits::shm_bytes)), shown(&HostLimits::soft_files),
                     shown(&HostLimits::hard_files), shown(&HostLimits::neighbours),
                     shown(&HostLimits::mtu));
}

std::vector<std::string> TroublesWith(std::span<const HostLimits> hosts, const JobSize& job) {
  std::vector<std::string> troubles;
  const auto need = [&](Limit limit, std::uint64_t needed, bool zero_is_unknown,
                        const std::string& what) {
    auto low = std::views::filter(hosts, [&](const HostLimits& host) {
      return host.*limit < needed && (host.*limit != 0 || !zero_is_unknown);
    });
    if (low.empty()) return;
    const auto others = std::ranges::distance(low) - 1;
    troubles.push_back(fmt::format("On {}{}, {}.", low.front().host(),
                                   others > 0 ? fmt::format(" and {} more", others) : "", what));
  };
  need(&HostLimits::shm_free, kLeastFreeShm, false,
       "/dev/shm is full or cannot be written, so ranks cannot share their link fairly. Make room "
       "there");
  const std::uint64_t ranks_files = job.nodes + kModelsOwnFiles;
  need(&HostLimits::soft_files, ranks_files, false,
       fmt::format("a rank may open too few files for {} nodes. Run `ulimit -n {}`", job.nodes,
                   ranks_files));
  const std::uint64_t ranks = job.hosts * job.ranks_per_host;
  need(&HostLimits::hard_files, kNodesFilesPerClient * ranks, false,
       fmt::format("the hard limit on open files would be too low for a node with {} ranks. The "
                   "nodes' hosts need {}",
                   ranks, kNodesFilesPerClient * ranks));
  const std::uint64_t peers = job.hosts + job.nodes;
  need(&HostLimits::neighbours, peers, true,
       fmt::format("the table of neighbours would be too small for a node that meets {} hosts in "
                   "its subnet. Raise net.ipv4.neigh.default.gc_thresh3 past that",
                   peers));
  const HostLimits& widest = *std::ranges::max_element(hosts, {}, &HostLimits::mtu);
  need(&HostLimits::mtu, widest.mtu, true,
       fmt::format("the MTU is below the {} of {}. Give all hosts the same", widest.mtu,
                   widest.host()));
  return troubles;
}

}  // namespace sluice::cli

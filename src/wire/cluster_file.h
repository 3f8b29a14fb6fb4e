// cluster.json: all that a client or a node needs to find a cluster.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/era.h"
#include "base/striping.h"
#include "wire/handshake.h"

namespace sluice {
struct ClusterStatus;
}  // namespace sluice

namespace sluice::wire {

using NodeAddresses = std::map<NodeId, Address>;

// Where the ledger stood when a list of its nodes was made. It had no others then.
struct ListedAt {
  FoundingId founding = 0;
  LogIndex index = 0;
};

// Nodes that a founding has had beside those that are listed, in case all of those are lost. Nobody
// waits for them to start.
struct SpareContacts {
  FoundingId founding = 0;
  NodeAddresses nodes{};
};

struct ClusterFile {
  Credentials credentials;  // The key is kept in its own file, which cluster.json names.
  StripePolicy policy;
  // The control addresses of the founding nodes, by NodeId.
  std::vector<Address> founders;
  // Those of all nodes, as of the last time that one left. Empty until then.
  NodeAddresses nodes;
  ListedAt listed_at{};
  // How long the cluster waits for missing folders before it goes on without them. None: for ever.
  std::optional<Timeout> accept_loss_after{};
  // Of the hosts above that have several, for callers that have yet to hear from the ledger.
  std::map<std::string, std::vector<Card>> cards{};
  // Of the founders, by NodeId, for those that are started without one. Empty if none is named.
  std::vector<std::string> racks{};
  SpareContacts spares{};

  // The nodes through which the others are found.
  [[nodiscard]] NodeAddresses Contacts() const;
  // Either may have the outdated address of a node, so a spare is under its id plus kMaxNodes.
  [[nodiscard]] NodeAddresses ContactsAndSpares() const;
  [[nodiscard]] std::span<const Card> CardsAt(const Address& address) const;
};

inline constexpr const char* kClusterFileName = "cluster.json";

// "host:port" or "[IPv6]:port".
[[nodiscard]] Result<Address> ParseAddress(std::string_view text);

// Whether `nodes` founders can form a cluster that stripes its puts so.
[[nodiscard]] Status CheckFounding(std::size_t nodes, const StripePolicy& policy);
[[nodiscard]] Status CheckRackName(std::string_view name);
// Whether founders in these racks are in enough of them.
[[nodiscard]] Status CheckRacks(std::span<const std::string> racks, const StripePolicy& policy);
// A random key, and a random id that starts with `id_prefix`.
[[nodiscard]] Credentials NewCredentials(std::string_view id_prefix = "");
// A folder stands for the cluster file in it.
[[nodiscard]] std::filesystem::path ClusterFileIn(const std::filesystem::path& file_or_folder);
// The key file that WriteClusterFile puts beside `path`.
[[nodiscard]] std::filesystem::path KeyFileFor(const std::filesystem::path& path);

// Nodes note beside the cluster file that it was founded, which outlives their own folders.
[[nodiscard]] std::filesystem::path FoundedFileFor(const std::filesystem::path& file_or_folder);
// Beside a file from `sluice init`, each node has its own, since it may be taken down alone.
[[nodiscard]] std::filesystem::path FoundedFileFor(const std::filesystem::path& file_or_folder,
                                                   NodeId node);
// Whether ListNodesOf has dropped that node since it last served.
[[nodiscard]] bool WasDelisted(const std::filesystem::path& founded_file);
// 0 unless that file can be read, and speaks of this cluster.
[[nodiscard]] FoundingId ReadFounding(const std::filesystem::path& founded_file,
                                      const std::string& cluster_id);
[[nodiscard]] Status WriteFounding(const std::filesystem::path& founded_file,
                                   const std::string& cluster_id, FoundingId founding);

// A folder stands for the cluster.json in it.
// kUnavailable if the file is not there (yet). Any other error names the file and the cause.
[[nodiscard]] Result<ClusterFile> ReadClusterFile(const std::filesystem::path& file_or_folder);
// For those who run the cluster: kDenied unless the file and its key are this user's, or root's.
[[nodiscard]] Result<ClusterFile> ReadOwnClusterFile(const std::filesystem::path& file_or_folder);
// Replaces the file and its key file atomically.
[[nodiscard]] Status WriteClusterFile(const std::filesystem::path& path, const ClusterFile& file);
// Replaces the file's `nodes` atomically, and keeps the rest of it, its permissions and its key
// file.
[[nodiscard]] Status ListNodes(const std::filesystem::path& file_or_folder,
                               const NodeAddresses& nodes, const ListedAt& listed_at = {});
// The same with the nodes that the cluster has. kUnavailable if it has no quorum to vouch for them.
[[nodiscard]] Status ListNodesOf(const std::filesystem::path& file_or_folder,
                                 const ClusterStatus& status);
// Replaces its spare contacts likewise, unless it has become another cluster's file.
[[nodiscard]] Status ListSpares(const std::filesystem::path& file_or_folder,
                                const std::string& cluster_id, const SpareContacts& spares);
// Replaces the cards of one host likewise.
[[nodiscard]] Status ListCards(const std::filesystem::path& file_or_folder, const std::string& host,
                               std::span<const Card> cards);
// Replaces the file's `accept_loss_after` likewise.
[[nodiscard]] Status AcceptLossAfter(const std::filesystem::path& file_or_folder, Timeout patience);

}  // namespace sluice::wire

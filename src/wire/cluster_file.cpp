#include "wire/cluster_file.h"

#include <sodium.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <set>

#include <boost/algorithm/string/trim.hpp>

#include "base/rack_names.h"
#include "base/text.h"
#include "sluice/cluster_status.h"
#include "wire/settings_file.h"

namespace sluice::wire {
namespace {

using nlohmann::json;

constexpr std::uint32_t kFormat = 1;
constexpr const char* kSparesKey = "spares";
constexpr std::size_t kMaxIdBytes = 64;
constexpr std::size_t kMaxHostBytes = 253;
constexpr const char* kAcceptLossKey = "accept_loss_after";
constexpr const char* kRacksKey = "racks";
constexpr const char* kSurviveKey = "survive";
constexpr const char* kCardsKey = "cards";

std::string Hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

// Letters, digits and the characters of `others`.
bool IsWord(std::string_view text, std::size_t max_bytes, std::string_view others) {
  return !text.empty() && text.size() <= max_bytes && std::ranges::all_of(text, [&](char c) {
    return std::isalnum(c, std::locale::classic()) || others.find(c) != std::string_view::npos;
  });
}

Result<StripePolicy> PolicyFrom(const json& stripes) {
  StripePolicy policy;
  for (const auto& [name, field] : {std::pair{"data", &policy.data},
                                    {"parity", &policy.parity},
                                    {"min_fragment_bytes", &policy.min_fragment_bytes},
                                    {"max_fragment_bytes", &policy.max_fragment_bytes}}) {
    const json& value = stripes.at(name);
    if (!value.is_number_unsigned() || value.get<std::uint64_t>() > UINT32_MAX) {
      return Fail(Code::kInvalidArgument, "stripes.{} must be a small whole number", name);
    }
    value.get_to(*field);
  }
  const std::string survives = stripes.value(kSurviveKey, "host");
  if (survives != "host" && survives != "rack") {
    return Fail(Code::kInvalidArgument, R"(stripes.survive must be "host" or "rack")");
  }
  policy.survive_rack = survives == "rack";
  return policy;
}

Result<std::vector<Address>> FoundersFrom(const json& list) {
  std::vector<Address> founders;
  for (const std::string& text : list.get<std::vector<std::string>>()) {
    auto address = ParseAddress(text);
    if (!address) return Fail(address.error());
    founders.push_back(std::move(*address));
  }
  return founders;
}

Result<NodeAddresses> NodesFrom(const json& list) {
  NodeAddresses nodes;
  for (const json& node : list.get<json::array_t>()) {
    const json& id = node.at("id");
    if (!id.is_number_unsigned() || id.get<std::uint64_t>() >= kMaxNodes) {
      return Fail(Code::kInvalidArgument, "a node's id must be from 0 to {}", kMaxNodes - 1);
    }
    auto address = ParseAddress(node.at("address").get<std::string>());
    if (!address) return Fail(address.error());
    nodes[id.get<NodeId>()] = std::move(*address);
  }
  return nodes;
}

ListedAt ListedAtFrom(const json& document) {
  const auto found = document.find("listed_at");
  if (found == document.end()) return {};
  return {found->at("founding").get<FoundingId>(), found->at("index").get<LogIndex>()};
}

void AddNodes(const NodeAddresses& nodes, const ListedAt& listed_at, json& document) {
  if (listed_at.index != 0) {
    document["listed_at"] = {{"founding", listed_at.founding}, {"index", listed_at.index}};
  }
  for (const auto& [id, address] : nodes) {
    document["nodes"].push_back({{"id", id}, {"address", FormatAddress(address)}});
  }
}

Status ReadCards(const json& document, ClusterFile& file) {
  for (const auto& [host, cards] : document.value(kCardsKey, json::object_t())) {
    for (const auto& [card, mbit] : cards.get<json::object_t>()) {
      if (!IsWord(card, kMaxHostBytes, ":.") || !mbit.is_number_unsigned()) {
        return Fail(Code::kInvalidArgument,
                    "each of a host's cards is an address that other hosts can use, with its speed "
                    "or with 0, and {} is not",
                    Quoted(card.substr(0, kMaxHostBytes)));
      }
      file.cards[host].push_back({card, mbit.get<std::uint32_t>()});
    }
  }
  return {};
}

void SetCards(const std::string& host, std::span<const Card> cards, json& document) {
  if (document.contains(kCardsKey)) document[kCardsKey].erase(host);
  for (const Card& card : cards) document[kCardsKey][host][card.host] = card.mbit;
}

std::string DurationText(Timeout time) {
  return time.count() % 1000 == 0 ? fmt::format("{}s", time / 1s)
                                  : fmt::format("{}ms", time.count());
}

// Nodes believe only their own user's file, or root's.
bool MayReplace(const std::filesystem::path& path, const struct stat& file) {
  const uid_t user = ::geteuid();
  struct stat folder {};
  return user == 0 || user == file.st_uid ||
         (file.st_uid == 0 && ::stat(path.parent_path().c_str(), &folder) == 0 &&
          folder.st_uid == user);
}

// Atomically, and keeping its permissions.
Status EditClusterFile(const std::filesystem::path& file_or_folder, const auto& edit) {
  std::error_code error;
  const std::filesystem::path path = canonical(ClusterFileIn(file_or_folder), error);
  if (error) return Fail(FileError("read", file_or_folder, error.value()));
  return ReadJson(path, [&](json document) -> Status {
    struct stat before {};
    if (::stat(path.c_str(), &before) != 0) return Fail(FileError("read", path, errno));
    if (!MayReplace(path, before)) {
      return Fail(Code::kDenied,
                  "{} must be rewritten, but belongs to another user, whose nodes could then not "
                  "restart: run this as that user or as root",
                  Quoted(path.native()));
    }
    edit(document);
    ClusterFile edited;
    Status readable = NodesFrom(document.value("nodes", json::array())).and_then([&](const auto&) {
      return ReadCards(document, edited);
    });
    if (!readable) return readable;
    return WriteJson(path, document, Rights::kAsBefore);
  });
}

Status Validate(const ClusterFile& file) {
  if (!IsWord(file.credentials.cluster_id, kMaxIdBytes, "-_")) {
    return Fail(Code::kInvalidArgument, "cluster_id must be 1 to {} letters, digits or dashes",
                kMaxIdBytes);
  }
  std::set<std::string> seen;
  for (const Address& founder : file.founders) {
    if (!seen.insert(FormatAddress(founder)).second) {
      return Fail(Code::kInvalidArgument, "{} is listed twice", FormatAddress(founder));
    }
  }
  if (!file.racks.empty() && file.racks.size() != file.founders.size()) {
    return Fail(Code::kInvalidArgument, "racks must name one for each founder");
  }
  for (const std::string& rack : file.racks) {
    if (Status named = CheckRackName(rack); !named) return named;
  }
  return CheckFounding(file.founders.size(), file.policy);
}

// The key file names its cluster, so that a reader who comes between the two files' replacement
// tries again instead of pairing one cluster's key with another's addresses.
Status ReadKey(const std::filesystem::path& path, Credentials& credentials, Trust trust) {
  const auto interpret = [&](const json& document) -> Status {
    if (document.at("cluster_id").get<std::string>() != credentials.cluster_id) {
      return Fail(Code::kUnavailable, "it is another cluster's key: copy both files together");
    }
    const auto hex = document.at("key").get<std::string>();
    auto& key = credentials.key;
    const bool parsed = hex.size() == 2 * key.size() &&
                        sodium_hex2bin(reinterpret_cast<unsigned char*>(key.data()), key.size(),
                                       hex.data(), hex.size(), nullptr, nullptr, nullptr) == 0;
    if (!parsed) return Fail(Code::kInvalidArgument, "the key must be 64 hexadecimal digits");
    return {};
  };
  return ReadJson(path, interpret, trust);
}

Result<ClusterFile> Read(const std::filesystem::path& path, Trust trust) {
  const auto interpret = [&](const json& document) -> Result<ClusterFile> {
    if (document.at("format") != kFormat) {
      return Fail(Code::kInvalidArgument, "Sluice {} reads only cluster files with \"format\": {}",
                  SLUICE_VERSION, kFormat);
    }
    const auto policy = PolicyFrom(document.at("stripes"));
    if (!policy) return Fail(policy.error());
    auto founders = FoundersFrom(document.at("founders"));
    if (!founders) return Fail(founders.error());
    auto nodes = NodesFrom(document.value("nodes", json::array()));
    if (!nodes) return Fail(nodes.error());
    ClusterFile file{.policy = *policy,
                     .founders = std::move(*founders),
                     .nodes = std::move(*nodes),
                     .listed_at = ListedAtFrom(document)};
    if (document.contains(kSparesKey)) {
      auto spares = NodesFrom(document.at(kSparesKey).at("nodes"));
      if (!spares) return Fail(spares.error());
      file.spares = {document.at(kSparesKey).at("founding"), std::move(*spares)};
    }
    file.racks = document.value(kRacksKey, file.racks);
    if (document.contains(kAcceptLossKey)) {
      const Result<Timeout> patience =
          ParseDuration(document.at(kAcceptLossKey).get<std::string>());
      if (!patience) return Fail(patience.error());
      file.accept_loss_after = *patience;
    }
    document.at("cluster_id").get_to(file.credentials.cluster_id);
    std::error_code unreadable;  // Opening the key then says why.
    const auto folder = std::filesystem::canonical(path, unreadable).parent_path();
    const auto key_file = folder / document.at("key_file").get<std::string>();
    return Validate(file)
        .and_then([&] { return ReadCards(document, file); })
        .and_then([&] { return ReadKey(key_file, file.credentials, trust); })
        .map([&] { return file; });
  };
  return ReadJson(path, interpret, trust);
}

}  // namespace

NodeAddresses ClusterFile::Contacts() const {
  if (!nodes.empty()) return nodes;
  NodeAddresses contacts;
  for (const Address& founder : founders) contacts.emplace(contacts.size(), founder);
  return contacts;
}

NodeAddresses ClusterFile::ContactsAndSpares() const {
  NodeAddresses all = Contacts();
  for (const auto& [id, address] : spares.nodes) all.emplace(kMaxNodes + id, address);
  return all;
}

std::span<const Card> ClusterFile::CardsAt(const Address& address) const {
  const auto found = cards.find(address.host);
  return found != cards.end() ? found->second : std::span<const Card>();
}

Result<Address> ParseAddress(std::string_view text) {
  const std::string trimmed = boost::trim_copy(std::string(text), std::locale::classic());
  const std::size_t colon = std::min(trimmed.rfind(':'), trimmed.size());
  const std::string port = trimmed.substr(std::min(colon + 1, trimmed.size()));
  Address address{.host = trimmed.substr(0, colon)};
  const bool bracketed = address.host.starts_with('[') && address.host.ends_with(']');
  if (bracketed) address.host = address.host.substr(1, address.host.size() - 2);
  const bool ipv6 = bracketed && address.host.find(':') != std::string::npos;
  const char* const end = port.data() + port.size();
  if (std::from_chars(port.data(), end, address.port).ptr != end || address.port == 0 ||
      !IsWord(address.host, kMaxHostBytes, ipv6 ? ":.%" : ".-_")) {
    return Fail(Code::kInvalidArgument,
                "{} is not an address: write HOST:PORT or [IPv6]:PORT, with a port up to 65535",
                Quoted(text.substr(0, kMaxHostBytes)));
  }
  return address;
}

Status CheckFounding(std::size_t nodes, const StripePolicy& policy) {
  if (nodes < kMinNodes || nodes > kMaxNodes) {
    return Fail(Code::kInvalidArgument, "a cluster has {} to {} nodes, not {}", kMinNodes,
                kMaxNodes, nodes);
  }
  if (policy.data < 1 || policy.data > kMaxDataFragments || policy.parity > kMaxParityFragments) {
    return Fail(Code::kInvalidArgument,
                "a stripe has 1 to {} data fragments and up to {} of parity, not {}+{}",
                kMaxDataFragments, kMaxParityFragments, policy.data, policy.parity);
  }
  if (policy.survive_rack && policy.parity == 0) {
    return Fail(Code::kInvalidArgument, "--survive rack needs parity: leave out --parity 0");
  }
  const std::uint32_t low = policy.min_fragment_bytes;
  const std::uint32_t high = policy.max_fragment_bytes;
  if (low < kBlockBytes || low > high || high > kMaxFragmentBytes || low % kBlockBytes != 0 ||
      high % kBlockBytes != 0) {
    return Fail(Code::kInvalidArgument,
                "the smallest and largest fragment must be multiples of {} up to {}, in that "
                "order, not {} and {} bytes",
                FormatSize(kBlockBytes), FormatSize(kMaxFragmentBytes), low, high);
  }
  return {};
}

Status CheckRackName(std::string_view name) {
  const auto is_control = [](char c) { return std::iscntrl(c, std::locale::classic()); };
  if (!name.empty() && name.size() <= kMaxHostBytes && std::ranges::none_of(name, is_control))
    return {};
  return Fail(Code::kInvalidArgument, "a rack's name is one line of 1 to {} bytes, and {} is not",
              kMaxHostBytes, Quoted(name.substr(0, kMaxHostBytes)));
}

Status CheckRacks(std::span<const std::string> racks, const StripePolicy& policy) {
  std::set<std::string> names;
  for (const std::string& rack : racks) names.insert(RackKey(rack));
  if (!policy.survive_rack || names.size() >= kMinRacks) return {};
  return Fail(Code::kInvalidArgument, "--survive rack needs hosts in three racks, not {}",
              names.size());
}

Credentials NewCredentials(std::string_view id_prefix) {
  Check(sodium_init() >= 0, "libsodium starts");
  Credentials credentials;
  std::array<std::byte, 8> id{};
  randombytes_buf(id.data(), id.size());
  randombytes_buf(credentials.key.data(), credentials.key.size());
  credentials.cluster_id = std::string(id_prefix) + Hex(id);
  return credentials;
}

std::filesystem::path ClusterFileIn(const std::filesystem::path& file_or_folder) {
  std::error_code unreadable;  // Opening then says why.
  return is_directory(file_or_folder, unreadable) ? file_or_folder / kClusterFileName
                                                  : file_or_folder;
}

std::filesystem::path KeyFileFor(const std::filesystem::path& path) {
  std::filesystem::path key_file = path;
  if (key_file.extension() == ".json") key_file.replace_extension();
  return key_file += ".key";
}

std::filesystem::path FoundedFileFor(const std::filesystem::path& file_or_folder) {
  return KeyFileFor(ClusterFileIn(file_or_folder)).replace_extension(".founded");
}

std::filesystem::path FoundedFileFor(const std::filesystem::path& file_or_folder, NodeId node) {
  return FoundedFileFor(file_or_folder) += fmt::format("-{}", node);
}

bool WasDelisted(const std::filesystem::path& founded_file) {
  const auto interpret = [](const json& note) -> Result<bool> { return note.contains("delisted"); };
  return ReadJson(founded_file, interpret, Trust::kOwn).value_or(false);
}

FoundingId ReadFounding(const std::filesystem::path& founded_file, const std::string& cluster_id) {
  const auto interpret = [&](const json& document) -> Result<FoundingId> {
    return document.at("cluster_id") == cluster_id ? document.at("founding").get<FoundingId>() : 0;
  };
  return ReadJson(founded_file, interpret, Trust::kOwn).value_or(0);
}

Status WriteFounding(const std::filesystem::path& founded_file, const std::string& cluster_id,
                     FoundingId founding) {
  return WriteJson(founded_file, {{"cluster_id", cluster_id}, {"founding", founding}});
}

Result<ClusterFile> ReadClusterFile(const std::filesystem::path& file_or_folder) {
  return Read(ClusterFileIn(file_or_folder), Trust::kUnlessPlanted);
}

Result<ClusterFile> ReadOwnClusterFile(const std::filesystem::path& file_or_folder) {
  return Read(ClusterFileIn(file_or_folder), Trust::kOwn);
}

Status WriteClusterFile(const std::filesystem::path& path, const ClusterFile& file) {
  const auto key_file = KeyFileFor(path);
  const json key{{"cluster_id", file.credentials.cluster_id}, {"key", Hex(file.credentials.key)}};
  json document{{"format", kFormat},
                {"cluster_id", file.credentials.cluster_id},
                {"key_file", key_file.filename()},
                {"stripes",
                 {{"data", file.policy.data},
                  {"parity", file.policy.parity},
                  {"min_fragment_bytes", file.policy.min_fragment_bytes},
                  {"max_fragment_bytes", file.policy.max_fragment_bytes}}}};
  if (file.policy.survive_rack) document["stripes"][kSurviveKey] = "rack";
  if (!file.racks.empty()) document[kRacksKey] = file.racks;
  for (const Address& founder : file.founders) document["founders"] += FormatAddress(founder);
  AddNodes(file.nodes, file.listed_at, document);
  for (const auto& [host, cards] : file.cards) SetCards(host, cards, document);
  if (file.accept_loss_after) document[kAcceptLossKey] = DurationText(*file.accept_loss_after);
  return Validate(file).and_then([&] { return WriteJson(key_file, key); }).and_then([&] {
    return WriteJson(path, document);
  });
}

Status ListNodes(const std::filesystem::path& file_or_folder, const NodeAddresses& nodes,
                 const ListedAt& listed_at) {
  return EditClusterFile(file_or_folder, [&](json& document) {
    document.erase("nodes");
    document.erase("listed_at");
    document.erase(kSparesKey);
    AddNodes(nodes, listed_at, document);
  });
}

Status ListCards(const std::filesystem::path& file_or_folder, const std::string& host,
                 std::span<const Card> cards) {
  return EditClusterFile(file_or_folder, [&](json& document) { SetCards(host, cards, document); });
}

Status AcceptLossAfter(const std::filesystem::path& file_or_folder, Timeout patience) {
  return EditClusterFile(
      file_or_folder, [&](json& document) { document[kAcceptLossKey] = DurationText(patience); });
}

Status ListSpares(const std::filesystem::path& file_or_folder, const std::string& cluster_id,
                  const SpareContacts& spares) {
  const Result<ClusterFile> file = ReadClusterFile(file_or_folder);
  if (!file || file->credentials.cluster_id != cluster_id) return {};
  return EditClusterFile(file_or_folder, [&](json& document) {
    document.erase(kSparesKey);
    if (spares.nodes.empty()) return;
    document[kSparesKey]["founding"] = spares.founding;
    AddNodes(spares.nodes, {}, document[kSparesKey]);
  });
}

Status ListNodesOf(const std::filesystem::path& file_or_folder, const ClusterStatus& status) {
  if (!status.has_quorum) return Fail(Code::kUnavailable, "{}", status.awaiting);
  NodeAddresses nodes;
  for (const NodeStatus& node : status.nodes) {
    auto address = ParseAddress(node.address);
    if (!address) return Fail(address.error());
    nodes.emplace(node.id, std::move(*address));
  }
  const auto before = ReadClusterFile(file_or_folder).map(&ClusterFile::Contacts);
  for (const auto& [node, address] : before.value_or(NodeAddresses())) {
    const std::filesystem::path file = FoundedFileFor(file_or_folder, node);
    const auto delist = [&](json note) {
      note["delisted"] = true;
      return WriteJson(file, note);
    };
    if (!nodes.contains(node)) std::ignore = ReadJson(file, delist, Trust::kOwn);
  }
  return ListNodes(file_or_folder, nodes, {status.founding, status.as_of});
}

}  // namespace sluice::wire

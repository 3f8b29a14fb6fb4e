// The entries of a version 1 log. Each struct is encoded as its fields in order.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/checksum.h"
#include "sluice/model.h"

namespace sluice::migration::v1 {

using Epoch = std::uint64_t;

struct ArraySpec {
  std::string name;
  DType dtype = DType::kUint8;
  std::vector<std::uint64_t> shape;
  Bytes fill;
  std::vector<std::string> dims;
  std::string units;
};
struct ConsumerGroup {
  std::string name;
  std::uint32_t ranks = 1;
};
struct Declaration {
  std::vector<ArraySpec> arrays;
  std::uint32_t participants = 1;
  std::vector<ConsumerGroup> consumers;
  Timeout fill_timeout{};
  std::optional<std::uint64_t> expected_bytes;
  std::uint32_t queue_limit = 0;
};

struct Patch {
  std::uint32_t first_array = 0;
  std::uint32_t arrays = 1;
  std::uint32_t element_bytes = 0;
  Box box;
  std::uint64_t offset = 0;
};
using Layout = std::vector<Patch>;

struct Striping {
  std::uint64_t bytes = 0;
  std::uint32_t fragment_bytes = 0;
  std::uint32_t data = 1;
  std::uint32_t parity = 0;
};
struct Placement {
  PutId put{};
  Striping striping;
  std::vector<NodeId> nodes;
};
struct Receipt {
  NodeId node = kNoNode;
  Incarnation incarnation{};
};

template <class T>
struct Named {
  Digest digest;
  std::optional<T> body;
};
struct Consumer {
  std::string group;
  Rank rank = 0;
  auto operator<=>(const Consumer&) const = default;
};

struct Sync {};
struct Declare {
  Step step = 0;
  std::optional<Named<Declaration>> declaration;
};
enum class WriterState : std::uint8_t { kAttached, kDetached, kClosed };
struct SetWriter {
  Rank participant = 0;
  Token token{};
  SessionId session{};
  WriterState state = WriterState::kAttached;
  std::string host;
  LogIndex opened_at = 0;
  bool dropped = false;
};
struct Commit {
  Step step = 0;
  Rank participant = 0;
  bool seal = false;
  Generation generation{};
  std::optional<Named<Layout>> layout;
  Digest contents;
  std::optional<Placement> placement;
  std::vector<Receipt> receipts;
  LogIndex as_of = 0;
  std::uint64_t declared = 0;
};
struct Pin {
  Step step = 0;
  Consumer consumer;
  Token token{};
  std::uint32_t attempt = 0;
  SessionId session{};
  LogIndex as_of = 0;
};
struct Unpin {
  Pin pin;
};
struct Release {
  Step step = 0;
  Consumer consumer;
  bool saw_incomplete = false;
  LogIndex as_of = 0;
};
struct CloseStream {
  LogIndex as_of = 0;
};
struct Abort {
  Step step = 0;
  LogIndex as_of = 0;
};
struct Retiree {
  std::string group;
  std::optional<Rank> rank;
  auto operator<=>(const Retiree&) const = default;
};
struct Retire {
  Retiree who;
  LogIndex as_of = 0;
};
struct Rewind {
  Step first = 0;
  Token token{};
};
struct SetLost {
  Rank participant = 0;
  Token token{};
  bool lost = true;
};
struct WithdrawWriter {
  Rank participant = 0;
  Token token{};
  LogIndex opened_at = 0;
};
struct WithdrawPins {
  Consumer consumer;
  Token token{};
};
struct StreamCommand {
  std::string stream;
  Epoch epoch = 0;
  std::variant<Sync, Declare, SetWriter, Commit, Pin, Unpin, Release, CloseStream, Abort, Retire,
               Rewind, SetLost, WithdrawWriter, WithdrawPins>
      action;
};

struct Expire {
  std::uint64_t progress = 0;
};
struct EndPins {
  SessionId session{};
};
struct StartSpill {};
struct Spilled {
  Receipt node;
  std::uint64_t bytes = 0;
};
struct Adopt {
  Receipt node;
  PutId put{};
  std::uint32_t fragment = 0;
  std::uint64_t map_version = 0;
};
struct Fence {
  PutId put{};
};
struct BufferCommand {
  Generation generation{};
  std::variant<Expire, EndPins, StartSpill, Spilled, Adopt, Fence> action;
};

struct NodeInfo {
  NodeId id = kNoNode;
  Incarnation incarnation{};
  std::string host;
  std::pair<std::string, std::uint16_t> control;
  std::pair<std::string, std::uint16_t> data;
  std::int64_t pid = 0;
  std::vector<std::string> data_dirs;
  std::uint64_t memory_bytes = 0;
  std::uint64_t flash_bytes = 0;
  std::uint64_t ledger_bytes = 0;
};
struct Join {
  NodeInfo node;
  Incarnation replaces{};
};
struct Recovered {
  Receipt node;
};
struct DeclareDead {
  Receipt node;
};
struct Drain {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};
struct Remove {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};
struct RepairLoad {
  std::uint64_t unspilled_bytes = 0;
  bool lacking = false;
};
struct ReportRepair {
  Receipt node;
  RepairLoad load;
  LogIndex as_of = 0;
};

struct Barrier {};
using Command = std::variant<Barrier, StreamCommand, BufferCommand, Join, Recovered, DeclareDead,
                             Drain, Remove, ReportRepair>;

}  // namespace sluice::migration::v1

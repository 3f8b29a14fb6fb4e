// A store and its data server on fake time, with clients that speak the raw protocol.
#pragma once

#include <gmock/gmock.h>

#include <map>

#include "base/codec.h"
#include "port/data_server.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/world.h"
#include "unit/store/fragments.h"
#include "wire/data_messages.h"

namespace sluice::store {

using wire::DataOutcome;
using Request = decltype(wire::DataRequest::what);

inline constexpr std::uint32_t kUsualBytes = 256 * kKiB;

class Peer final : public io::Receiver {
 public:
  struct Answer {
    wire::DataReply reply;
    Bytes body;
  };

  Peer(sim::World& world, const Address& address, const std::string& host = "rank")
      : process(world.Spawn(host)), world_(world), channel_(process.loop().Connect(address)) {
    channel_->Start(*this);
  }

  void SendRaw(Bytes head, Bytes body = {}) {
    const auto owner = std::make_shared<const Bytes>(std::move(body));
    channel_->Send({std::move(head), {*owner}, owner});
  }
  std::uint64_t Send(const Request& request, Bytes body = {}) {
    SendRaw(Encode(wire::DataRequest{++last_id_, request}), std::move(body));
    return last_id_;
  }
  Answer Await(std::uint64_t id) {
    EXPECT_TRUE(world_.RunUntil([&] { return answers.contains(id) || closed; }));
    const auto answer = answers.extract(id);
    EXPECT_FALSE(answer.empty());
    return answer.empty() ? Answer{{.outcome = DataOutcome::kFailed}, {}} : answer.mapped();
  }
  Answer Ask(const Request& request, Bytes body = {}) {
    return Await(Send(request, std::move(body)));
  }
  DataOutcome OutcomeOf(const Request& request) { return Ask(request).reply.outcome; }
  DataOutcome Put(const FragmentId& id, std::uint32_t length) {
    return Ask(wire::StoreFragment{id, length}, BodyOf(id, length)).reply.outcome;
  }
  bool ReadsBack(const FragmentId& id, std::uint32_t length) {
    return Ask(wire::ReadBlocks{id, 0, length}).body == BodyOf(id, length);
  }

  sim::Process& process;
  std::map<std::uint64_t, Answer> answers;
  bool closed = false;

 private:
  io::Landing OnHead(ByteView head, std::size_t body_bytes) override {
    arriving_ = {Decode<wire::DataReply>(head).value(), Bytes(body_bytes)};
    if (body_bytes > 0) return {arriving_.body};
    OnBody();
    return {};
  }
  void OnBody() override { answers[arriving_.reply.id] = arriving_; }
  void OnClosed(const Error& /*why*/) override { closed = true; }

  sim::World& world_;
  std::uint64_t last_id_ = 0;
  Answer arriving_;
  std::unique_ptr<io::Channel> channel_;
};

// Adds the faults that a device does not own up to.
class LyingDirectory final : public io::Directory {
 public:
  Result<std::vector<File>> List() override {
    if (unreachable) return Fail(Code::kSystem, "unreachable");
    return disk.List();
  }
  Status Write(const std::string& name, ByteView contents) override {
    return disk.Write(name, contents).map([&] {
      if (corrupt_writes) disk.files()[name][contents.size() / 2] ^= std::byte{1};
      if (lose_writes) disk.files().erase(name);
    });
  }
  Status Append(const std::string& name, ByteView more) override { return disk.Append(name, more); }
  Status Sync(const std::string& name) override { return disk.Sync(name); }
  Status Read(const std::string& name, std::uint64_t offset, ByteSpan into) override {
    if (const auto hook = before_read) hook();
    if (bad_offset >= offset && bad_offset < offset + into.size()) {
      return Fail(Code::kSystem, "Input/output error");
    }
    return disk.Read(name, offset, into).map([&] {
      if (!into.empty() && std::exchange(garble_next_read, false))
        into[into.size() / 2] ^= std::byte{1};
    });
  }
  Status Remove(const std::string& name) override {
    if (unreachable) return Fail(Code::kSystem, "unreachable");
    return disk.Remove(name);
  }
  Result<std::uint64_t> FreeBytes() override { return disk.FreeBytes(); }

  sim::FakeDirectory disk{sim::FakeDirectory::Kind::kDirect};
  bool corrupt_writes = false;
  bool lose_writes = false;
  bool garble_next_read = false;
  bool unreachable = false;                 // For List and Remove.
  std::optional<std::uint64_t> bad_offset;  // In every file.
  std::function<void()> before_read;
};

class Rig : public testing::Test {
 protected:
  static constexpr Receipt kSelf{3, Incarnation{44}};

  // Kills the node, if it is running, and starts it over the same arena and flash.
  void Start() {
    if (node_ != nullptr) node_->Kill();
    peer_.reset();
    server_.reset();
    store_.reset();
    node_ = &world_.Spawn(address_.host);
    flash_loop_ = &node_->NewLoop();
    store_ = Store::Open({.arena = arena_,
                          .owner = kOwner,
                          .flash = &flash_,
                          .flash_loop = flash_loop_,
                          .flash_bytes = flash_bytes_,
                          .flash_bytes_per_s = flash_rate_,
                          .scrub_period = scrub_period_})
                 .value();
    store_->AllowFlashUpkeep();
    server_ = port::DataServer::Create(node_->loop(), *store_, kSelf);
    node_->Listen(address_.port, node_->loop(), [this](std::unique_ptr<io::Channel> channel) {
      server_->Serve(std::move(channel));
    });
    peer_ = Connect();
  }
  std::unique_ptr<Peer> Connect() { return std::make_unique<Peer>(world_, address_); }

  void Fill(std::uint64_t generation, std::uint32_t count, std::uint32_t length = kUsualBytes) {
    for (std::uint32_t index = 0; index < count; ++index) {
      ASSERT_TRUE(Insert(*store_, Id(generation, index), length));
    }
  }
  void ExpectReadable(std::uint64_t generation, std::uint32_t count,
                      std::uint32_t length = kUsualBytes) {
    for (std::uint32_t index = 0; index < count; ++index) {
      ASSERT_TRUE(peer_->ReadsBack(Id(generation, index), length)) << "fragment " << index;
    }
  }
  [[nodiscard]] std::size_t Count(std::uint64_t generation, bool HeldFragment::*where) const {
    return std::ranges::count(store_->Inventory(Generation{generation}), true, where);
  }
  [[nodiscard]] bool Spilled(std::uint64_t generation) const {
    return std::ranges::all_of(store_->Inventory(Generation{generation}), &HeldFragment::on_flash);
  }
  void Evict(std::uint64_t generation) {
    store_->SetSpillOrder({Generation{generation}});
    ASSERT_TRUE(world_.RunUntil([&] { return Spilled(generation); }));
    store_->Trim(Generation{generation}, 0);
  }
  // Leaves the arena's free space in holes of one granule, between fragments of `generation`.
  void Riddle(std::uint64_t generation) {
    std::uint32_t count = 0;
    while (Insert(*store_, Id(generation, count), 8)) ++count;
    ASSERT_EQ(usage().memory_used, usage().memory_capacity);
    for (std::uint32_t index = 0; index < count; index += 2) store_->Drop(Id(generation, index));
  }
  [[nodiscard]] NodeUsage usage() const { return store_->Usage(); }

  sim::World world_{1};
  Address address_{"node", 1};
  Bytes arena_ = Bytes(16 * kMiB);
  LyingDirectory flash_;
  std::uint64_t flash_bytes_ = kGiB;
  std::uint64_t flash_rate_ = 0;
  Duration scrub_period_ = StoreOptions().scrub_period;
  sim::Process* node_ = nullptr;
  sim::FakeLoop* flash_loop_ = nullptr;
  std::unique_ptr<Store> store_;
  std::unique_ptr<port::DataServer> server_;
  std::unique_ptr<Peer> peer_;
};

// `count` runs of `run` bytes, `stride` apart.
inline wire::ReadSelection Every(const FragmentId& id, std::int64_t offset, std::uint64_t run,
                                 std::uint64_t count, std::int64_t stride) {
  return {id, {{{offset, run, {{count, stride}}}, 0, run * count}}};
}

// The reply to that selection, worked out a byte at a time.
inline Bytes Selected(const wire::ReadSelection& selection, std::uint32_t length) {
  const Bytes data = DataOf(selection.fragment, length);
  Bytes selected;
  for (const auto& [pattern, from, to] : selection.parts) {
    for (std::uint64_t position = from; position < to; ++position) {
      selected.push_back(
          data[pattern.offset + position / pattern.run_bytes * pattern.axes[0].stride +
               position % pattern.run_bytes]);
    }
  }
  return WithChecksums(std::move(selected));
}

}  // namespace sluice::store

// Requests to a store's data port, and recovery from a damaged arena and flash.
#include "fuzz/endpoint.h"
#include "fuzz/target.h"
#include "port/data_server.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/world.h"
#include "store/flash/segment.h"
#include "unit/store/fragments.h"
#include "wire/data_messages.h"

namespace sluice::fuzz {
namespace {

using namespace store;
using Requests = std::vector<wire::DataRequest>;

constexpr std::uint32_t kLength = kBlockBytes + 100;

struct Media {
  Bytes arena = Bytes(32 * kKiB);
  sim::FakeDirectory flash{sim::FakeDirectory::Kind::kDirect};
};

class Server {
 public:
  explicit Server(Media& media)
      : store_(Store::Open({media.arena, kOwner, &media.flash, &process_.loop(), kGiB})) {
    if (opened()) store().AllowFlashUpkeep();
  }
  ~Server() { process_.Kill(); }

  [[nodiscard]] bool opened() const { return store_.has_value(); }
  [[nodiscard]] Store& store() const { return *store_.value(); }
  void Settle() { world_.RunFor(100ms); }

  // Whether all were done.
  bool Serve(const Requests& requests) {
    server_ = port::DataServer::Create(process_.loop(), store(), {});
    process_.Listen(1, process_.loop(),
                    [this](auto channel) { server_->Serve(std::move(channel)); });
    Endpoint client(process_.loop().Connect({"host", 1}));
    for (const wire::DataRequest& request : requests) {
      const auto* put = std::get_if<wire::StoreFragment>(&request.what);
      const std::uint32_t length = put != nullptr ? std::min(put->length, 16 * kLength) : 0;
      client.Send(Encode(request), length > 0 ? BodyOf(put->fragment, length) : Bytes());
    }
    const auto answered = [&] { return client.closed || client.frames.size() == requests.size(); };
    Check(world_.RunUntil(answered), "every request is answered");
    Settle();
    return !client.closed && std::ranges::all_of(client.frames, [](const auto& frame) {
      return Decode<wire::DataReply>(frame.head).value().outcome == wire::DataOutcome::kDone;
    });
  }

 private:
  sim::World world_{1};
  sim::Process& process_ = world_.Spawn("host");
  Result<std::unique_ptr<Store>> store_;
  std::unique_ptr<port::DataServer> server_;
};

// Generation 1 is on flash, 2 is in small pieces, and 3 is scattered between those.
Media Stock() {
  Media media;
  Server server(media);
  Store& store = server.store();
  Check(Insert(store, Id(1, 0), kLength) && Insert(store, Id(1, 1), 8), "there is room");
  store.SetSpillOrder({Generation{1}});
  server.Settle();
  store.Trim(Generation{1}, 0);
  std::uint32_t pieces = 0;
  while (Insert(store, Id(2, pieces), 1900)) ++pieces;
  for (std::uint32_t piece = 0; piece < pieces; piece += 2) store.Drop(Id(2, piece));
  Check(Insert(store, Id(3), kLength) && !media.flash.files().empty(), "the store is stocked");
  return media;
}

Media Stocked() {
  static const Media kStocked = Stock();
  return kStocked;
}

bool AcceptsRequests(const Requests& requests) {
  Media media = Stocked();
  return Server(media).Serve(requests);
}

Corpus<Requests> RequestLists() {
  Corpus<Requests> corpus{{{{1, wire::StoreFragment{Id(4), 300}},
                            {2, wire::ReadBlocks{Id(4), 0, 300}},
                            {3, wire::DataPing{}},
                            {4, wire::PaddedPing{Bytes(9)}}}}};
  // This server has no other nodes to rebuild from.
  corpus.refused.push_back({{1, wire::RebuildFragment{{Id(4), 1, {{0, 300}, {1, 300}}}}}});
  const geometry::Strided pattern{8, 4, {{4, 1024}, {3, 16}}};
  for (const FragmentId& id : {Id(1), Id(3)}) {
    corpus.sound.push_back({{1, wire::ReadBlocks{id, kBlockBytes, kLength - kBlockBytes}},
                            {2, wire::ReadSelection{id, {{pattern, 2, 40}}}},
                            {3, wire::CheckFragment{id}}});
  }
  const wire::ReadSelection::Part part{{8, 4, {{4, 100}}}, 2, 14};
  corpus.sound.push_back(
      {{1, wire::ReadSelection{Id(2, 1), {part, part}, {{Id(2, 3).put, Id(2, 3).index, 1}}}}});
  const wire::ReadSelection::Elements doubles{DType::kFloat64, Bytes(16)};
  corpus.sound.push_back(
      {{1, wire::ReadSelection{Id(1), {{pattern, 2, 44}}, {}, false, {doubles}}}});
  return corpus;
}

struct Overwrite {
  bool on_flash = false;
  std::uint16_t granule = 0;
  std::uint8_t offset = 0;
  // A header is written with a good checksum, which the fuzzer could not guess.
  std::variant<Bytes, RecordHeader> with;
};

void Inflict(const Overwrite& overwrite, ByteSpan medium) {
  Bytes bytes(kRecordHeaderBytes);
  if (const auto* header = std::get_if<RecordHeader>(&overwrite.with)) {
    WriteHeader(*header, bytes);
  } else {
    bytes = std::get<Bytes>(overwrite.with);
  }
  const ByteSpan rest =
      medium.subspan((overwrite.granule * kArenaGranuleBytes + overwrite.offset) % medium.size());
  std::copy_n(bytes.begin(), std::min(bytes.size(), rest.size()), rest.begin());
}

// Whatever recovery keeps can be read, and dropping it gives all the room back.
bool Recovers(const std::vector<Overwrite>& overwrites) {
  Media media = Stocked();
  Bytes& segment = media.flash.files().begin()->second;
  for (const Overwrite& overwrite : overwrites)
    Inflict(overwrite, overwrite.on_flash ? segment : media.arena);
  for (const auto& record : ParseSegment(segment, kOwner).value_or(std::vector<SegmentRecord>())) {
    Check(ParseRecord(ByteView(segment).subspan(record.offset)).has_value(), "records verify");
  }
  Server server(media);
  if (!server.opened()) return false;
  Store& store = server.store();
  Requests reads;
  for (const Generation generation : store.Generations()) {
    for (const HeldFragment& held : store.Inventory(generation)) {
      reads.push_back({reads.size(), wire::ReadBlocks{held.id, 0, held.length}});
    }
  }
  Check(server.Serve(reads), "what was recovered can be read");
  for (const Generation generation : store.Generations()) store.Drop(generation);
  Check(store.Usage().memory_used == 0, "an empty store uses no memory");
  return !reads.empty();
}

Corpus<std::vector<Overwrite>> Overwrites() {
  return {{{},
           {{false, 0, 64, Bytes(4, std::byte{0xFF})}, {false, 1, 0, Bytes(4)}},
           {{false, 3, 0, RecordHeader{kOwner, Id(3), kLength, true}}},
           {{true, 5, 0, RecordHeader{kOwner, Id(3), kLength}}, {true, 0, 64, Bytes(1)}},
           {{true, 5, 0, RecordHeader{kOwner, Id(4), kLength, true}}}}};
}

}  // namespace

FuzzTarget DataTarget() { return StructuredTarget("data", AcceptsRequests, RequestLists); }
FuzzTarget RecoveryTarget() { return StructuredTarget("recovery", Recovers, Overwrites); }

}  // namespace sluice::fuzz

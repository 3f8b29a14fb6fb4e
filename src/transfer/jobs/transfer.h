// The data path as its users see it: storing a put, reading parts of puts, rebuilding a fragment.
// It knows nothing of the ledger. Clients use it, and so do nodes, for repair.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/striped_fragment.h"
#include "base/striping.h"
#include "geometry/strided.h"
#include "io/loop.h"
#include "packing/block_codec.h"
#include "transfer/jobs/errand.h"
#include "wire/handshake.h"
#include "wire/shunning.h"

namespace sluice::summary {
class Total;
}

namespace sluice::transfer {

// Work in progress. Destroying it cancels it: the caller's memory is not touched again and the
// callback is not called. The callback runs once, never inside the call that starts the work, and
// may destroy this object. By then, too, the caller's memory is its own again: the kernel may still
// read pages that a put lent it, but no node keeps what has changed in them.
class Transfer {
 public:
  virtual ~Transfer() = default;
};

class Combiner;
struct Converted;
struct EncodedPut;
class PackedCopy;
struct PartialPut;
class Whereabouts;

// When a put's fragments are packed, if they can be.
enum class Packing : std::uint8_t {
  kNever,
  kForSpeed,  // As far as the link is what holds the put up.
  kForRoom,   // On any link, but few are tried while none packs.
  kAlways,
};

struct PutJob {
  struct Part {
    const std::byte* base = nullptr;
    geometry::Strided pattern;
    bool may_change = false;
    // If set, this says where the values are, and `pattern` only how many bytes they make.
    std::shared_ptr<const Converted> converted{};
    packing::Grid grid{};  // Of the bytes to be stored.
    // If set, the values are one run in this, and `base` means nothing.
    std::shared_ptr<const PackedCopy> copy{};

    // Whether positions [from, to) can be sent from where they are.
    [[nodiscard]] bool Lends(std::uint64_t from, std::uint64_t to) const {
      return !may_change && !converted && !copy && pattern.InOneRun(from, to);
    }
    // Copies the bytes to be stored, from that position on.
    void Gather(std::uint64_t from, ByteSpan out) const;
  };
  // Stripes [first, end) of a try whose others are stored elsewhere: see sections.h.
  struct Section {
    PutId put{};
    Striping striping;
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };
  Generation generation{};
  std::vector<Part> parts;  // The put is their bytes, in order. There may be none.
  // Where in the cluster this rank sticks, as a fraction of the way through the participants.
  // Neighbours share nodes, so that a reader of neighbouring small puts asks few nodes.
  double home = 0;
  // Told of each try that is given up, or cancelled, after nodes have taken some of it.
  std::function<void(PutId)> on_abandoned{};
  // If set, only this is stored, in one try.
  std::optional<Section> section{};
  // What DataPath::EncodeAhead made of these parts.
  std::shared_ptr<const EncodedPut> encoded{};
  std::shared_ptr<Errand> errand{};
  Packing packing = Packing::kNever;
  // Offered a cancelled try first. If it returns true, the try is the caller's to abandon.
  std::function<bool(PartialPut)> on_cut_short{};
  // Such a try, to go on with. It is abandoned if the bytes have changed.
  std::shared_ptr<const PartialPut> resumes{};
  // Gets one copy of a mirrored put, if it is well.
  NodeId first_choice = kNoNode;
  bool narrow = false;           // Its stripes are as narrow as the ledger's reservation allows.
  bool cut_finely = false;       // However small it is, it takes as little memory as it can.
  bool use_shunned = false;      // It may not fit without the nodes that are slow.
  bool goes_first = false;       // It takes up one whose turn in the host's queue had come.
  bool near_home = false;        // However large it is, it goes where small puts of its home do.
  Combiner* combiner = nullptr;  // Outlives the transfer. Only for a put that one thread stores.

  [[nodiscard]] std::uint64_t bytes() const;
};

constexpr double HomeOf(Rank participant, std::uint32_t participants) {
  return static_cast<double>(participant) / participants;
}

// A put's bytes in one string, and the digest that storing them gives. For tiny puts.
[[nodiscard]] std::pair<Bytes, Digest> Pack(std::span<const PutJob::Part> parts);

struct StoredPut {
  Placement placement;
  std::vector<Receipt> receipts;  // One for each node in the placement, in order.
  Digest digest;                  // Of the bytes alone, however they were striped.
};

struct GetJob {
  // Position p of `source`, in the put, goes to position p of `target`, for p in [from, end()).
  struct Part {
    std::uint32_t put = 0;  // index into `puts`
    geometry::Strided source;
    std::byte* base = nullptr;
    geometry::Strided target;
    std::uint64_t from = 0;
    std::uint64_t limit = std::numeric_limits<std::uint64_t>::max();
    // If set, as it then is in every part, the elements are added to this and go nowhere else.
    summary::Total* total = nullptr;

    [[nodiscard]] std::uint64_t end() const { return std::min(limit, source.bytes()); }
  };
  Generation generation{};
  std::vector<Placement> puts;
  std::vector<Part> parts;
  bool on_flash = false;  // Some of the step has left memory.
  // Told, in a task of its own, of each fragment that a node says it does not have. That task may
  // come after the transfer has ended.
  std::function<void()> on_absent{};
  std::shared_ptr<Errand> errand{};
  // A fragment is sought once where this has it, before it is rebuilt as `puts` say.
  std::shared_ptr<const Whereabouts> whereabouts{};

  [[nodiscard]] std::uint64_t bytes() const;
};

struct ConsultJob {
  Bytes question;
  std::uint64_t seat = 0;    // All who give the same one ask the same node, while that is well.
  std::uint32_t passed = 0;  // So many nodes from there on are left out.
};

// How far a rebuild gives way to ranks.
enum class Deference : std::uint8_t { kNone, kSharesWithPuts, kKeepsQueuesShort, kWaits };

struct RecoverJob {
  StripedFragment fragment;
  // Is asked to rebuild it, if it is in good standing. Its failure proves nothing.
  NodeId helper = kNoNode;
  bool holder_lacks_it = false;            // So it is not asked, and no loss is proven.
  std::function<Deference()> deference{};  // Asked when its turn comes. Empty: none.
};
using SharedBody = std::shared_ptr<const ByteSpan>;

// Connections to nodes' data ports, and what is known of their health. Used on one loop, and
// outlives its transfers. A silent node is routed around without waiting for the ledger. A transfer
// ends by itself, with a retryable error, when it runs out of nodes to try; the caller retries
// with a fresh map. Memory use is bounded, however large or many the transfers.
class DataPath {
 public:
  template <class T>
  using Done = std::function<void(Result<T>)>;

  [[nodiscard]] static std::unique_ptr<DataPath> Create(io::Loop& loop,
                                                        wire::Credentials credentials);
  virtual ~DataPath() = default;

  // Must be called before the first transfer, and be no older than any placement that is read.
  virtual void SetMap(const ClusterMap& map) = 0;

  // So that one node's silence is waited out once, not on the control and the data connection each.
  virtual void Suspect(NodeId node) = 0;
  [[nodiscard]] virtual bool Suspected(NodeId node) const = 0;
  // Asks a node outside the failure domain of `doubted`, over a connection that is already open if
  // there is one. `done` gets nothing if it did not answer. Null if there is nobody to ask.
  using OnShunning = std::function<void(std::optional<wire::Shunning>)>;
  [[nodiscard]] virtual std::unique_ptr<Transfer> AskWhoIsShunned(NodeId doubted,
                                                                  OnShunning done) = 0;

  // The answer to a wire::AskDirectory. A node that fails or hangs gives way to the next.
  [[nodiscard]] virtual std::unique_ptr<Transfer> Consult(ConsultJob job, Done<Bytes> done) = 0;

  // How a put of this size would be striped now.
  [[nodiscard]] virtual Result<Striping> StripingFor(std::uint64_t bytes) const = 0;
  // For a put that is about to wait for room. One that fits in cache has usually just been written,
  // and its checksums and parity cost a third now of what they would after the wait. Null for any
  // other, and while the last one's result is still held.
  [[nodiscard]] virtual std::shared_ptr<const EncodedPut> EncodeAhead(
      std::span<const PutJob::Part> parts) = 0;
  // Stores every fragment, parity too, under a fresh PutId or the section's. kBackpressure if nodes
  // are full.
  [[nodiscard]] virtual std::unique_ptr<Transfer> Put(PutJob job, Done<StoredPut> done) = 0;
  // The digest that Put would give, with nothing sent.
  [[nodiscard]] virtual std::unique_ptr<Transfer> DigestOnly(PutJob job, Done<Digest> done) = 0;

  // Rebuilds from parity what cannot be read. kDataLost if, in two successive rounds of asking, the
  // same incarnations lacked more of a stripe than its parity covers; removed nodes lack
  // everything. Fragments also move and get freed, so that is proof only if the placement is still
  // the ledger's afterwards. The message names the nodes.
  [[nodiscard]] virtual std::unique_ptr<Transfer> Get(GetJob job, Done<void> done) = 0;

  // One whole fragment, data or parity, then its checksums: from its node if that has it, else
  // from the rest of its stripe. Errors are as for Get.
  [[nodiscard]] virtual std::unique_ptr<Transfer> Recover(RecoverJob job,
                                                          Done<SharedBody> done) = 0;
};

}  // namespace sluice::transfer

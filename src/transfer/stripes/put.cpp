#include "transfer/stripes/put.h"

#include <algorithm>
#include <map>

#include "io/shortage.h"
#include "transfer/jobs/combiner.h"
#include "transfer/jobs/partial_put.h"
#include "transfer/links/roll_call.h"
#include "transfer/stripes/encoder.h"
#include "transfer/stripes/sections.h"

namespace sluice::transfer {
namespace {

// Each one that fails leaves fragments behind, until the ledger has them dropped.
constexpr int kMaxTries = 8;
constexpr int kMaxNodesPerFragment = 32;
// To begin such a try again costs more than to wait for a silent node once more.
constexpr Duration kLongTry = 4s;

std::uint64_t BytesToSend(const Context& context, const PutJob& job) {
  const StripePolicy& policy = context.links.map().policy;
  std::uint64_t bytes = job.bytes();
  if (const auto& section = job.section) {
    bytes = bytes / section->striping.stripes() * (section->end - section->first);
  }
  return bytes + bytes / policy.data * policy.parity;
}

class PutTransfer final : public Job, public DivisiblePut {
 public:
  PutTransfer(Context& context, PutJob job, DataPath::Done<StoredPut> done)
      : Job(context.flow, Traffic::kPuts, job.generation, BytesToSend(context, job), job.errand),
        context_(context),
        job_(std::move(job)),
        bytes_(job_.parts, context.scratch),
        done_(std::move(done)) {
    if (job_.resumes && job_.resumes->sent == 0) job_.resumes.reset();
    if (job_.goes_first) GoFirst();
    if (job_.combiner != nullptr && job_.combiner->ExpectsCompany()) Gather();
  }
  ~PutTransfer() override {
    bool kept = false;
    // After a change, a node may hold bytes that the digest does not stand for.
    if (job_.on_cut_short && HasStoredSome() && !changed_) {
      io::Survive([&] { kept = job_.on_cut_short(SoFar()); });
    }
    if (!kept) Abandon();
  }

  std::optional<PutJob::Section> HandOver(std::size_t count) override {
    if (!try_ || job_.resumes || job_.section || failed_tries_ > 0) return std::nullopt;
    const auto& [put, striping, nodes, lengths] = try_->placement;
    const std::uint64_t begun = DivideUp(try_->next_fragment, striping.width());
    if (striping.stripes() - begun < count) return std::nullopt;
    const std::uint64_t end = begun + (striping.stripes() - begun) / count;
    try_->end_fragment = end * striping.width();
    job_.on_abandoned = nullptr;
    job_.on_cut_short = nullptr;
    job_.section = {put, striping, 0, end};
    return PutJob::Section{put, striping, end, striping.stripes()};
  }

 private:
  // One fragment on its way. Its bytes are let go once sent, and made again if they must go again.
  struct Store final : Call {
    Store(PutTransfer& owner, const wire::StoreFragment& request)
        : Call(request), put(owner), index(request.fragment.index) {}

    Payload MakePayload() override { return put.PayloadOf(*this); }
    void OnAnswer(const Answer& answer) override { put.OnAnswer(*this, answer); }
    void OnShunned() override { put.OnShunned(*this); }
    void OnMoved() override { put.NoteMoved(); }

    PutTransfer& put;
    std::uint32_t index;
    Placer::Route route;
    SharedFragment unsent;
    Checksum encoded_as = 0;  // Of the checksums that the digest and the parity were made with.
    InFlight in_flight;
    int nodes_tried = 0;
    bool asked_suspect = false;
    Instant asked_at;
  };

  // Everything under one PutId.
  struct Try {
    Placement placement;
    std::uint32_t next_fragment = 0;
    std::uint32_t end_fragment = 0;
    Instant began_at{};
    Placer::Route route{};                   // of the stripe being sent
    std::optional<StripeEncoder> encoder{};  // likewise
    Checksum encoded_as = 0;                 // likewise, as a sum
    Digest digest{};
    std::map<std::uint32_t, Store> stores{};  // By fragment.
    std::map<NodeId, Incarnation> receipts{};
  };

  void Prepare() override {
    for (const NodeId node : context_.placer.LikelyNodes(job_, bytes_.size())) {
      context_.links.Prepare(node);
    }
  }

  void OnHeld(std::uint64_t bytes_ahead) override {
    // To carry or be carried counts as moving, and so would put a failing put's timeout off.
    if (job_.combiner != nullptr && !AmongFailures() && job_.combiner->OnHeld(bytes_ahead)) Lead();
  }

  // A budget too large for one thread has several carriers at work. One that stops wastes what it
  // has sent, so it takes about what the host moves in a tenth of a second. Early in a step, only
  // the budget shows that.
  [[nodiscard]] Combiner::Capacity CapacityToCarry() const {
    constexpr std::uint64_t kBudgetsInLoad = 4;
    const double moved = std::min(HostBytesIn(100ms), static_cast<double>(kMostBudgetBytes));
    return {std::max<std::uint64_t>(StepBytes() / (2 * kFirstBudgetBytes), 1),
            std::max(kBudgetsInLoad * StepBytes(), static_cast<std::uint64_t>(moved))};
  }

  void TakeTurn(Combiner& combiner) {
    auto [is_wanted, parts] = combiner.OnTurn(CapacityToCarry());
    if (!is_wanted) {
      Expect(0);
      return Sleep();
    }
    if (parts.empty()) return;
    GoFirst();
    job_.parts = std::move(parts);
    job_.encoded = nullptr;
    job_.on_cut_short = nullptr;
    job_.near_home = true;
    bytes_ = PutBytes(job_.parts, context_.scratch);
    Expect(BytesToSend(context_, job_));
    Prepare();
  }

  void Step() override {
    if (job_.combiner != nullptr) return TakeTurn(*std::exchange(job_.combiner, nullptr));
    if (job_.resumes) return Retrace();
    if (!try_) return Begin();
    if (try_->next_fragment < try_->end_fragment) return SendNext();
    Sleep();
    if (try_->stores.empty()) Succeed();
  }

  void Begin() {
    if (job_.section) return BeginTry(*job_.section);
    const Result<Striping> striping = context_.placer.Plan(bytes_.size(), job_);
    if (striping) {
      roll_call_.reset();
      BeginTry({PutId{context_.loop.Random()}, *striping, 0, striping->stripes()});
    } else if (striping.error().code == Code::kUnavailable && !roll_call_) {
      AwaitSuspects();
    } else if (roll_call_ && !roll_call_->finished()) {
      Sleep();
    } else {
      roll_call_.reset();
      Report(std::move(done_), Fail(striping.error()));
    }
  }

  void BeginTry(const PutJob::Section& section) {
    const auto& [put, striping, first, end] = section;
    try_.emplace(Try{{put, striping, std::vector<NodeId>(striping.fragments(), kNoNode)},
                     static_cast<std::uint32_t>(first * striping.width()),
                     static_cast<std::uint32_t>(end * striping.width()),
                     context_.loop.Now()});
  }

  [[nodiscard]] bool HasStoredSome() const {
    return job_.resumes || (try_ && !try_->receipts.empty());
  }

  [[nodiscard]] PartialPut SoFar() const {
    if (job_.resumes) return *job_.resumes;
    PartialPut partial{try_->placement, try_->next_fragment, try_->digest, {}, try_->receipts};
    partial.open_stripe = try_->encoded_as;
    for (const auto& [index, store] : try_->stores) partial.unanswered[index] = store.encoded_as;
    return partial;
  }

  // Reads one more of the fragments that the earlier try sent. Those of a stripe that it did not
  // finish are encoded again, for their parity.
  void Retrace() {
    const PartialPut& earlier = *job_.resumes;
    const Striping& striping = earlier.placement.striping;
    if (striping.bytes != bytes_.size()) return Abandon();
    if (!try_) {
      BeginTry({earlier.placement.put, striping, 0, striping.stripes()});
      try_->placement = earlier.placement;
    }
    if (try_->next_fragment == earlier.sent) {
      const bool same = try_->digest == earlier.digest && try_->encoded_as == earlier.open_stripe;
      return same ? Resume() : Abandon();
    }
    const bool is_open = try_->next_fragment / striping.width() == earlier.sent / striping.width();
    if (is_open && !try_->encoder) BeginStripe();
    const std::uint32_t index = try_->next_fragment++;
    const std::uint32_t span = striping.Span(index);
    Spend(span);
    if (is_open) {
      const bool was_packed = earlier.placement.Length(index) != span;
      const EncodedFragment again = try_->encoder->Next(was_packed);
      try_->digest = Combine(try_->digest, again.digest);
      if (again.stored) try_->encoded_as += ChecksumOf(again.stored->checksums());
    } else if (index % striping.width() < striping.data && span > 0) {
      const std::uint64_t offset = striping.OffsetOf(index);
      try_->digest = Combine(try_->digest, bytes_.Cut(offset, span)->DigestAt(offset));
    }
  }

  void Resume() {
    const std::shared_ptr<const PartialPut> earlier = std::exchange(job_.resumes, nullptr);
    try_->receipts = earlier->receipts;
    try_->route = context_.placer.NextRoute(job_, try_->placement.striping);
    for (const auto& [index, encoded_as] : earlier->unanswered) {
      if (try_) Place(AddStore(index, encoded_as));
    }
  }

  // With too few nodes left there is no way around the suspects, so they get time to answer.
  void AwaitSuspects() {
    roll_call_.emplace(context_.loop, context_.links, context_.placer.Suspects(),
                       [this] { Wake(); });
  }

  void BeginStripe() {
    Try& current = *try_;
    const Striping& striping = current.placement.striping;
    current.route = context_.placer.NextRoute(job_, striping);
    current.encoder.emplace(bytes_, striping, current.next_fragment / striping.width(),
                            context_.scratch, std::move(job_.encoded));
  }

  // Also adds the fragment to the try's digest and lengths.
  SharedFragment EncodeNext(std::uint32_t index) {
    Placement& placement = try_->placement;
    const Striping& striping = placement.striping;
    const std::uint32_t span = striping.Span(index);
    const bool is_data = index % striping.width() < striping.data;
    const EncodedFragment* ready = is_data ? ReadyMade(bytes_, striping, index) : nullptr;
    const bool chosen =
        is_data && ready == nullptr && span > kBlockBytes && context_.packing.TryNext(job_.packing);
    const bool pack = chosen && !IsHopeless(bytes_, striping, index);
    EncodedFragment encoded = try_->encoder->Next(ready != nullptr ? ready->packed() : pack);
    try_->digest = Combine(try_->digest, encoded.digest);
    if (chosen) {
      Spend(span);
      context_.packing.NoteTried(encoded.packed());
    }
    ShareWithAll(context_.packing.Active(job_.packing));
    if (encoded.packed()) {
      placement.lengths.resize(striping.data_fragments());
      placement.lengths[striping.OffsetOf(index) / striping.fragment_bytes] = encoded.length_code;
    }
    return std::move(encoded.stored);
  }

  Store& AddStore(std::uint32_t index, Checksum encoded_as) {
    const wire::StoreFragment request{{job_.generation, try_->placement.put, index},
                                      try_->placement.Length(index)};
    Store& store = try_->stores.try_emplace(index, *this, request).first->second;
    store.route = try_->route;
    store.in_flight = Take(request.length);
    store.encoded_as = encoded_as;
    return store;
  }

  void SendNext() {
    Try& current = *try_;
    const Striping& striping = current.placement.striping;
    if (!current.encoder) BeginStripe();
    const std::uint32_t index = current.next_fragment++;
    const std::uint32_t column = index % striping.width();
    SharedFragment fragment = EncodeNext(index);
    const Checksum encoded_as = fragment ? ChecksumOf(fragment->checksums()) : 0;
    current.encoded_as += encoded_as;
    if (column + 1 == striping.width()) {
      current.encoder.reset();
      current.encoded_as = 0;
    }
    if (!fragment) return;

    Check(current.placement.Length(index) == fragment->bytes.size(),
          "a placement has its fragments' lengths");
    Store& store = AddStore(index, encoded_as);
    store.unsent = std::move(fragment);
    context_.repeats.NoteRequest();
    Place(store);
  }

  [[nodiscard]] std::span<const NodeId> StripeOf(std::uint32_t fragment) const {
    const std::uint32_t width = try_->placement.striping.width();
    return std::span(try_->placement.nodes).subspan(fragment - fragment % width, width);
  }

  [[nodiscard]] bool IsLongTry() const { return context_.loop.Now() - try_->began_at > kLongTry; }

  // A node is a last resort only if a new try cannot do without it. But one that is silent by
  // itself may be back before a long try of many stripes could be repeated.
  [[nodiscard]] bool IsBetterBegunAgain(NodeId node) const {
    const Striping& striping = try_->placement.striping;
    if (!context_.placer.IsBetterReplanned(node, job_, striping)) return false;
    return !IsLongTry() || striping.stripes() == 1 || context_.links.InDarkRack(node);
  }

  [[nodiscard]] bool IsDead(NodeId node) const {
    return context_.links.map().nodes[node].state == NodeState::kDead;
  }

  // On a slow link, some connections can starve while the others work. So if no other node can take
  // a fragment in a long try, one that has been silent is asked all the same.
  std::optional<NodeId> SuspectFor(Store& store, std::optional<NodeId> silent) {
    if (!IsLongTry() || std::exchange(store.asked_suspect, true)) return std::nullopt;
    const Links& links = context_.links;
    if (silent && links.StandingOf(*silent) == Standing::kSuspect && !IsDead(*silent))
      return silent;
    for (const NodeId node : context_.placer.Suspects()) {
      if (context_.placer.Fits(node, StripeOf(store.index))) return node;
    }
    return std::nullopt;
  }

  void Place(Store& store, std::optional<NodeId> silent = std::nullopt) {
    try_->placement.nodes[store.index] = kNoNode;
    std::optional<NodeId> node = context_.placer.Pick(store.route, StripeOf(store.index));
    if (!node) node = SuspectFor(store, silent);
    if (!node || ++store.nodes_tried > kMaxNodesPerFragment || IsBetterBegunAgain(*node)) {
      return Restart();
    }
    SendTo(*node, store);
  }

  void SendTo(NodeId node, Store& store) {
    try_->placement.nodes[store.index] = node;
    store.asked_at = context_.loop.Now();
    NoteAsked(node);
    context_.links.Ask(node, store);
  }

  std::optional<Instant> MoveStoresAskedBy(Instant cutoff) {
    if (!try_ || try_->stores.empty()) return std::nullopt;
    Instant oldest = context_.loop.Now();
    for (auto& [index, store] : try_->stores) {
      if (store.asked_at <= cutoff) Move(store);
      if (store.asked_at > cutoff) oldest = std::min(oldest, store.asked_at);
    }
    return oldest;
  }

  // Leaving a shunned node is not rationed. If the first node stores its copy after all, it drops
  // that once the put is committed.
  void Move(Store& store) {
    const NodeId from = try_->placement.nodes[store.index];
    if (job_.use_shunned && context_.links.StandingOf(from) < Standing::kSilent) return;
    const std::optional<NodeId> to = context_.placer.Pick(store.route, StripeOf(store.index), from);
    if (!to) return;
    const bool is_surer = context_.placer.SeemsLost(from) && !context_.placer.SeemsLost(*to);
    if (!is_surer && !context_.links.Prompt(*to)) return;
    if (context_.links.StandingOf(from) == Standing::kGood && !context_.repeats.Spend()) return;
    store.Withdraw();
    SendTo(*to, store);
  }

  void OnShunned(Store& store) {
    const NodeId from = try_->placement.nodes[store.index];
    if (IsDead(from)) {
      NoteTrouble(from, Code::kUnavailable);
      store.Withdraw();
      return Place(store);
    }
    Move(store);
    if (try_->placement.nodes[store.index] != from || !IsBetterBegunAgain(from)) return;
    NoteTrouble(from, Code::kUnavailable);
    Restart();
  }

  Payload PayloadOf(Store& store) {
    const Placement& placement = try_->placement;
    SharedFragment fragment = std::move(store.unsent);
    if (!fragment) {
      fragment = EncodeFragment(bytes_, placement, store.index, context_.scratch);
      changed_ |= ChecksumOf(fragment->checksums()) != store.encoded_as;
    }
    // Then the put fails at its next answer, but the request needs a body of the length it names.
    if (const std::uint32_t length = placement.Length(store.index);
        length != fragment->bytes.size()) {
      fragment = bytes_.Copy(0, length);
    }
    // Scratch is reused as soon as it is sent. The caller's memory stays until the node answers,
    // unless the put goes around the node, which then refuses whatever has changed since.
    return {.spans = {fragment->bytes, fragment->checksums()},
            .owner = fragment,
            .lendable = !fragment->scratch};
  }

  void OnAnswer(Store& store, const Answer& answer) {
    if (changed_) {
      Abandon();
      return Report(std::move(done_),
                    Fail(Code::kConflict, "the put's bytes changed while they were being sent"));
    }
    const NodeId node = try_->placement.nodes[store.index];
    const std::optional<Delay> delay =
        NoteAnswer(node, try_->placement.Length(store.index), answer);
    if (Succeeded(answer) && !answer->from_this_host) NoteTimeOnLink(node, *answer, delay);
    if (!Succeeded(answer)) {
      const bool full = answer && answer->outcome == wire::DataOutcome::kFull;
      if (full) context_.placer.NoteFull(node);
      NoteTrouble(node, full ? Code::kBackpressure : Code::kUnavailable);
      return Place(store, answer ? std::nullopt : std::optional(node));
    }
    const Incarnation incarnation = answer->from.incarnation;
    if (try_->receipts.emplace(node, incarnation).first->second != incarnation) {
      NoteTrouble(node, Code::kUnavailable);
      return Restart();  // The node has restarted, and may have lost what it took before.
    }
    lateness_.NoteAnswer(context_.loop.Now() - store.asked_at);
    try_->stores.erase(std::uint32_t{store.index});
    if (try_->stores.empty() && try_->next_fragment == try_->end_fragment) {
      Succeed();
    } else if (2 * lateness_.answers() > try_->placement.striping.width()) {
      lateness_.Start();
    }
  }

  // A connection's first requests are not timed, but the host's other ranks may know of a queue.
  void NoteTimeOnLink(NodeId node, const Reply& reply, std::optional<Delay> delay) {
    if (delay)
      return context_.packing.NoteQueued(reply.round_trip->whole - delay->path - delay->aside);
    const Duration seen_by_others = context_.flow.ExpectedWait(node);
    if (seen_by_others > 0s) context_.packing.NoteQueued(seen_by_others);
  }

  void NoteTrouble(NodeId node, Code code) {
    last_trouble_ = code;
    if (std::ranges::find(troubled_, node) == troubled_.end()) troubled_.push_back(node);
  }

  void Abandon() {
    if (HasStoredSome() && job_.on_abandoned) {
      job_.on_abandoned((job_.resumes ? job_.resumes->placement : try_->placement).put);
    }
    job_.resumes.reset();
    try_.reset();
  }

  void Restart() {
    Abandon();
    if (++failed_tries_ < kMaxTries && !job_.section) return Wake();
    Report(std::move(done_), Fail(last_trouble_, "a put failed {} times, on {}", failed_tries_,
                                  DescribeAll(context_.links, troubled_)));
  }

  void Succeed() {
    StoredPut stored{std::move(try_->placement), {}, try_->digest};
    for (const auto& [node, incarnation] : try_->receipts) {
      stored.receipts.push_back({node, incarnation});
    }
    try_->receipts.clear();  // The try is now the caller's to commit or abandon.
    Report(std::move(done_), std::move(stored));
  }

  Context& context_;
  PutJob job_;
  PutBytes bytes_;
  DataPath::Done<StoredPut> done_;
  std::optional<Try> try_;
  std::optional<RollCall> roll_call_;
  bool changed_ = false;  // A fragment that was made again differs from the first.
  int failed_tries_ = 0;
  std::vector<NodeId> troubled_;
  Code last_trouble_ = Code::kUnavailable;
  LateWatch lateness_{context_.loop, std::bind_front(&PutTransfer::MoveStoresAskedBy, this)};
  io::Lifetime lifetime_;
};

class DigestTransfer final : public Job {
 public:
  DigestTransfer(Context& context, PutJob job, DataPath::Done<Digest> done)
      : Job(context.flow, Traffic::kPuts, job.generation, 0),
        job_(std::move(job)),
        bytes_(job_.parts, context.scratch),
        done_(std::move(done)) {}

 private:
  void Step() override {
    constexpr std::uint64_t kStepBytes = 64 * kBlockBytes;
    const std::uint64_t length = std::min(kStepBytes, bytes_.size() - offset_);
    if (length == 0) return Report(std::move(done_), digest_);
    Spend(length);
    digest_ = Combine(digest_, bytes_.Cut(offset_, length)->DigestAt(offset_));
    offset_ += length;
  }

  PutJob job_;
  PutBytes bytes_;
  DataPath::Done<Digest> done_;
  Digest digest_;
  std::uint64_t offset_ = 0;
};

}  // namespace

std::unique_ptr<Transfer> StartPut(Context& context, PutJob job, DataPath::Done<StoredPut> done) {
  return std::make_unique<PutTransfer>(context, std::move(job), std::move(done));
}

std::unique_ptr<Transfer> StartDigest(Context& context, PutJob job, DataPath::Done<Digest> done) {
  return std::make_unique<DigestTransfer>(context, std::move(job), std::move(done));
}

}  // namespace sluice::transfer

// Wires a node's parts together, and hands each message and each applied entry to the right ones.
#include "node/node.h"

#include <spdlog/spdlog.h>

#include "core/ledger.h"
#include "core/membership/membership.h"
#include "core/recovery/lineage.h"
#include "core/recovery/live_steps.h"
#include "core/steps/moves.h"
#include "core/views.h"
#include "migration/migration.h"
#include "node/catalogs/page_sender.h"
#include "node/gateway/control_port.h"
#include "node/gateway/directory_desk.h"
#include "node/gateway/plan_room.h"
#include "node/health/lookout.h"
#include "node/health/vitals.h"
#include "node/history/history_desk.h"
#include "node/leader/kept_clocks.h"
#include "node/leader/leader.h"
#include "node/replication/contact_list.h"
#include "node/replication/disk_copy.h"
#include "node/replication/enrolment.h"
#include "node/replication/replica.h"
#include "node/replication/replica_checker.h"
#include "node/replication/true_folder.h"
#include "node/upkeep/missing_flash.h"
#include "node/upkeep/missing_memory.h"
#include "port/data_server.h"
#include "store/served.h"
#include "transfer/links/stand_in.h"

namespace sluice::node {
namespace {

// Every call waits on the leader's thread, so where others can take its clients, they do.
constexpr std::size_t kNodesToSpareTheLeader = 6;
// A voter's thread stops while it saves a snapshot, and readers that wait there would be woken
// late.
constexpr std::size_t kNodesToSpareTheVoters = 30;

// Tells this node's stored data from any other's.
std::uint64_t OwnerOf(const NodeConfig& config) {
  return ChecksumOf(Encode(std::pair(config.cluster.credentials.cluster_id, config.id)));
}

Self SelfOf(const NodeConfig& config, const NodeIo& io) {
  return {.info = {.id = config.id,
                   .incarnation = Incarnation{io.control->Random()},
                   .host = config.host,
                   .control = config.control,
                   .data = config.data,
                   .pid = config.pid,
                   .data_dirs = config.data_dirs,
                   .memory_bytes = store::Store::Capacity(io.arena.size()),
                   .flash_bytes = io.flash != nullptr ? config.flash_bytes : 0,
                   .ledger_bytes = config.ledger_bytes,
                   .lends = config.lends_to_ledger,
                   .state_dir = config.state_dir,
                   .cards = config.cards,
                   .boot = config.boot,
                   .addresses = config.addresses,
                   .rack = config.rack},
          .cluster = config.cluster,
          .loop = *io.control,
          .tree = config.tree,
          .catalogs = config.catalogs,
          .upkeep = config.upkeep};
}

class StagingNode final : public Node {
 public:
  StagingNode(const NodeConfig& config, NodeIo io, std::unique_ptr<store::Store> store)
      : io_(std::move(io)),
        self_(SelfOf(config, io_)),
        store_(std::move(store)),
        peers_(self_, state(), [this](auto message) { Deliver(self_.id(), std::move(message)); }),
        disk_copy_(self_, ledger_, proposer_, *io_.disk, *io_.disk_loop, OwnerOf(config),
                   config.log_slack_bytes),
        standing_note_(self_.loop, *io_.disk, *io_.disk_loop, OwnerOf(config)),
        replica_(self_, ledger_, peers_, feed_, impasse_,
                 {std::bind_front(&StagingNode::OnApplied, this),
                  [this] { return replica_checker_.is_copy(); },
                  std::bind_front(&StagingNode::OnJumped, this),
                  [this] {
                    return consensus::Disk{self_.info.disk, disk_copy_.disk().pledged};
                  },
                  std::bind_front(&DiskCopy::Pledge, &disk_copy_)}),
        feed_(self_, state(), peers_, replica_,
              std::bind_front(&StagingNode::HeraldSnapshot, this)),
        uplink_(self_, state(), peers_, feed_),
        proposer_(self_, state(), uplink_, feed_),
        repairer_(self_, state(), io_.repair, *store_),
        keeper_(self_, state(), *store_, proposer_, repairer_,
                [this] { return !replica_checker_.differs(); }),
        page_keeper_(self_, state(), proposer_,
                     {*io_.log, config.disk_is_absent ? nullptr : io_.disk, *io_.disk_loop}),
        gateway_(self_, state(), proposer_, feed_, *store_, replies_,
                 [this] { return port_.UnsentBytes(); }),
        surveyor_(self_, state(), peers_, feed_, proposer_, replies_),
        log_clock_(config.clock_offset),
        clocks_(state(), self_.loop, *io_.log, *io_.disk_loop, config.clock_offset),
        history_(state(), HistoryBytesFor(io_.arena.size())),
        lookout_(self_, state(), peers_, feed_),
        port_({self_, state(), peers_, feed_, gateway_, surveyor_, history_desk_, replica_checker_,
               [this] { return Pong(); },
               [this](NodeId from, auto message) { Deliver(from, std::move(message)); },
               config.descriptors, std::bind_front(&Keeper::LendForMessage, &keeper_)}) {
    store_->served().stand_in = std::bind_front(&transfer::StandIn::Read, &stand_in_);
    store_->served().rebuild = std::bind_front(&Repairer::Help, &repairer_);
    for (io::Loop* loop : io_.data) {
      data_servers_.push_back(port::DataServer::Create(*loop, *store_, self_.receipt()));
    }
  }

  Status Open(const NodeConfig& config) {
    if (config.some_flash_is_missing)
      missing_flash_.emplace(self_, state(), *store_, proposer_, keeper_);
    MakeRoomToReadDiskCopy();
    if (Status loaded = disk_copy_.Load(); !loaded) return loaded;
    if (Status loaded = replica_checker_.Load(); !loaded) return loaded;
    self_.info.disk = config.disk_is_absent ? core::kNoDisk : disk_copy_.disk().id;
    replica_.NoteFolder(config.past);
    noted_on_disk_ = config.past.on_disk;
    if (config.past.unseen_memory != UnseenMemory::kNone) in_unseen_memory_ = state().founding();
    if (!config.can_note_folder) disk_copy_.NoteNothingOutside();
    keeper_.RecallFlash(config.flash_past, io_.on_flash_history);
    folder_in_memory_ = config.folder_in_memory;
    if (config.disk_is_absent && !store_->Generations().empty()) {
      peers_.SpeakFor(config.past.last_served);
    }
    io_.before_log_is_read();
    auto member = consensus::Member::Open(self_.id(), *io_.log, replica_, self_.loop.Random(),
                                          self_.loop.Now(), config.log_slack_bytes, io_.disk);
    if (!member) return Fail(member.error());
    if (replica_.unreadable()) return Fail(*replica_.unreadable());
    member_ = std::move(*member);
    if (config.some_memory_is_missing) missing_memory_.emplace(self_, state(), *store_, keeper_);
    clocks_.Load();
    enrolment_.emplace(self_, state(), peers_, feed_, *member_, proposer_, keeper_, impasse_,
                       config.past, !store_->Generations().empty());
    self_.loop.Post(lifetime_.Guard([this] { Tick(); }));
    return {};
  }

  void AcceptControl(std::unique_ptr<io::Channel> channel) override {
    port_.Accept(std::move(channel));
  }
  void AcceptData(std::size_t loop, std::unique_ptr<io::Channel> channel) override {
    channel->ProbeRarely();
    data_servers_[loop]->Serve(
        wire::Admit(*io_.data[loop], std::move(channel), self_.cluster.credentials));
  }

  void FinishDiskCopy(io::Task done) override { disk_copy_.Finish(std::move(done)); }

  void RewriteLog() override {
    if (!member_->RewriteLog()) spdlog::error("it could not write the ledger's log again");
  }

  [[nodiscard]] NodeUsage Usage() const override {
    NodeUsage usage = store_->Usage();
    usage.repaired_bytes = repairer_.repaired_bytes();
    usage.peak_rss_bytes = io_.peak_rss_bytes ? io_.peak_rss_bytes() : 0;
    return usage;
  }
  [[nodiscard]] const store::Store& store() const override { return *store_; }
  [[nodiscard]] const core::Ledger& ledger() const override { return ledger_; }
  [[nodiscard]] const StepHistory& history() const override { return history_; }
  [[nodiscard]] std::uint64_t TimeUs() const override { return log_clock_.At(self_.loop.Now()); }
  [[nodiscard]] bool Leading() const override { return member_->Leading(); }
  [[nodiscard]] bool HasHeardLeader() const override { return feed_.EverInTouch(); }
  [[nodiscard]] std::size_t Subscribers() const override { return feed_.subscribers(); }
  [[nodiscard]] ClusterStatus View() const override {
    ClusterStatus status = core::StatusOf(state());
    status.has_quorum = feed_.Current() && !replica_checker_.differs();
    feed_.shunning().Mark(status);
    return status;
  }

 private:
  [[nodiscard]] const core::State& state() const { return ledger_.state(); }

  void OnApplied(ByteView entry, core::Applied applied) {
    if (applied.changes.on_disk) NoteDisk();  // Ahead of any later entry, on the same loop.
    disk_copy_.OnApplied(entry);
    replica_checker_.OnApplied(applied);
    const Instant now = self_.loop.Now();
    step_timer_.OnChanges(applied.changes, now);
    log_clock_.NoteEntry(applied.time_us, now);
    history_.OnApplied(applied.changes, applied.time_us);
    // Room is given back before anyone hears that there is room.
    if (!replica_checker_.differs()) keeper_.OnChanges(applied.changes);
    for (core::Answered& batch : applied.answered) proposer_.OnApplied(std::move(batch));
    if (!applied.changes.catalogs.empty()) {
      page_keeper_.NoteChanges(applied.changes);
      TendPages();
    }
    for (const std::string& stream : applied.changes.streams) gateway_.Wake(stream);
    if (applied.changes.on_disk) gateway_.OnDiskProgress();
    if (leader_) leader_->OnChanges(applied.changes);
    if (leader_) leader_->FlushSoon();
  }

  // Also to the snapshot in this node's own log, which may be a copy that it had yet to note.
  void OnJumped(Replica::Jump jump) {
    if (jump == Replica::Jump::kCopied) replica_checker_.OnCopied();
    if (jump == Replica::Jump::kSkipped) replica_checker_.OnSkipped();
    if (jump == Replica::Jump::kTied) replica_checker_.OnTied();
    OnRestored();
  }

  void OnRestored() {
    disk_copy_.OnRestored();
    proposer_.OnSkipped();
    step_timer_.OnRestored(self_.loop.Now());
    history_.OnRestored();
    keeper_.RecheckAll();
    page_keeper_.RecheckAll();
    gateway_.WakeAll();
  }

  void OnReloaded(bool gone_back) {
    if (gone_back) {
      member_->DropLog();
      feed_.GoBack();
      disk_copy_.OnGoneBack();
    }
    OnRestored();
  }

  void HeraldSnapshot(NodeId to) {
    if (state().lent_bytes() == 0 || ledger_.migrating() || replica_checker_.differs()) return;
    peers_.Send(to, wire::BeforeSnapshot{Encode(core::LiveSteps::Of(state()))});
  }

  // A node that has joined would miss what it drops, until the snapshot has come.
  void MakeRoomFor(const wire::BeforeSnapshot& herald) {
    if (state().FindNode(self_.receipt()) != nullptr || replica_checker_.OfAnotherSalvage()) return;
    const auto live = Decode<core::LiveSteps>(herald.live_steps);
    if (live && live->Follow(state())) keeper_.LendEndedSteps(*live);
  }

  void Deliver(NodeId from, wire::PeerMessage message) {
    std::visit([&](auto& held) { Receive(from, std::move(held)); }, message);
  }

  template <class Message>
  void Receive(NodeId from, Message message) {  // NOLINT(performance-*): some kinds are moved on.
    if constexpr (requires { message.Sum(); }) {
      if (message.checksum != message.Sum()) {
        return spdlog::warn("a message from node {} was damaged on its way, and is dropped", from);
      }
    }
    if constexpr (std::is_same_v<Message, wire::Consensus>) {
      member_->Receive(from, message.message, self_.loop.Now());
      FollowLeadership();
    } else if constexpr (std::is_same_v<Message, wire::Seek>) {
      enrolment_->Receive(from, std::move(message));
    } else if constexpr (std::is_same_v<Message, wire::Stalled>) {
      impasse_.Receive(std::move(message));
    } else if constexpr (std::is_same_v<Message, wire::Consent>) {
      impasse_.Receive(message);
      replica_checker_.Receive(message);
      if (missing_memory_) missing_memory_->Receive(message);
    } else if constexpr (std::is_same_v<Message, wire::Whereabouts>) {
      peers_.Overhear(message.node, message.control);
    } else if constexpr (std::is_same_v<Message, wire::Reload>) {
      replica_checker_.Receive(from, message);
    } else if constexpr (std::is_same_v<Message, wire::Reloaded>) {
      replica_checker_.Receive(message);
    } else if constexpr (std::is_same_v<Message, wire::Probe>) {
      Answer(from, message);
    } else if constexpr (std::is_same_v<Message, wire::Report>) {
      surveyor_.Receive(std::move(message));
    } else if constexpr (std::is_same_v<Message, wire::AskForRecords> ||
                         std::is_same_v<Message, wire::SharedRecords>) {
      history_desk_.Receive(from, std::move(message));
    } else if constexpr (std::is_same_v<Message, wire::Upward>) {
      leader_ ? leader_->Receive(std::move(message)) : uplink_.Relay(from, std::move(message));
    } else if constexpr (std::is_same_v<Message, wire::Complaints>) {
      if (leader_) leader_->Receive(from, std::move(message));
    } else if constexpr (std::is_same_v<Message, wire::Echo>) {
      outreach_.Receive(message);
    } else if constexpr (std::is_same_v<Message, wire::Clocks>) {
      if (from == feed_.leader()) clocks_.Note(std::move(message));
    } else if constexpr (std::is_same_v<Message, wire::BeforeSnapshot>) {
      MakeRoomFor(message);
    } else if constexpr (std::is_same_v<Message, wire::Summons>) {
      port_.RepeatLeases();
      if (feed_.InTouch()) peers_.Send(from, wire::Upward{.heartbeats = {TakeHeartbeat()}});
      feed_.LeaveBranch();
    } else {
      if constexpr (std::is_same_v<Message, wire::Entry>) {
        if (replica_checker_.OfAnotherSalvage()) return;
        replica_checker_.Compare(message.index - 1, message.outcomes_hash);
      } else if constexpr (std::is_same_v<Message, wire::Subscribe>) {
        if (!message.leaving && MayHaveAnotherHistory()) return;
      } else if constexpr (std::is_same_v<Message, wire::Pulse>) {
        if (message.term < state().LossAcceptedAt()) return;  // That leader was given up.
        feed_.AllowForRestore(message);
        keeper_.ExpectLoan(message.lent_bytes);
        replica_checker_.Hear(message);
        replica_checker_.Compare(message.index, message.outcomes_hash);
      }
      feed_.Receive(from, message);
      FollowFeed();
    }
  }

  // The copy says what the ledger borrows, but only once it is in memory. If its folder cannot be
  // listed, loading it reports that.
  void MakeRoomToReadDiskCopy() {
    const auto files = io_.disk->List();
    if (!files) return;
    const auto copy = std::ranges::find(*files, DiskCopy::kName, &io::Directory::File::name);
    if (copy == files->end()) return;
    keeper_.ExpectLoan(core::Excess(copy->bytes, self_.info.ledger_bytes / 2));
  }

  // Its folder may be ahead of a cluster that was put back, and nodes that followed its last
  // process would take that state from it.
  [[nodiscard]] bool MayHaveAnotherHistory() const {
    return state().index != 0 && state().FindNode(self_.receipt()) == nullptr &&
           (!feed_.InTouch() || replica_checker_.differs());
  }

  void Answer(NodeId from, const wire::Probe& probe) {
    if (!probe.relayed) return peers_.Send(from, ReportFor(probe));
    if (leader_ ? from != probe.asker : from != feed_.upstream()) return;
    feed_.SendToSubscribers(probe);
    uplink_.Send(ReportFor(probe));
  }

  [[nodiscard]] wire::Pong Pong() const {
    return {.healthy = feed_.Current() && !proposer_.Stuck() && !feed_.Unheard() &&
                       !replica_checker_.differs(),
            .slack = std::chrono::floor<Timeout>(Timeouts(state()).slack),
            .busy = Spared(),
            .lifeline = feed_.lifeline(),
            .awaiting = impasse_.Heard()};
  }

  [[nodiscard]] bool Spared() const {
    const std::size_t nodes = state().NodeCount();
    if (leader_) return nodes >= kNodesToSpareTheLeader;
    return nodes >= kNodesToSpareTheVoters && Votes();
  }

  [[nodiscard]] bool Votes() const {
    return std::ranges::count(member_->Voters(), member_->seat()) > 0;
  }

  [[nodiscard]] consensus::Lack Lacking() const {
    if (feed_.InTouch()) return {};
    return state().index == 0 ? enrolment_->Lacking() : member_->Lacking();
  }

  [[nodiscard]] std::string Awaiting() const {
    const std::string awaiting = member_->Awaiting();
    return awaiting.empty() ? enrolment_->Awaiting() : impasse_.Describe(Lacking(), awaiting);
  }

  // Not before it follows a leader, since its folder may be of a founding that was given up.
  void NoteFounding() {
    const FoundingId founding = state().founding();
    // A leader may have no quorum left, and a salvage would then need to hear of that memory.
    if (founding == in_unseen_memory_ && state().FindNode(self_.receipt()) == nullptr) return;
    if (!feed_.Current() || founding == 0 || std::exchange(noted_, founding) == founding) return;
    replica_.NoteServing();
    if (io_.on_founded)
      disk_copy_.NoteFounding(std::bind_front(io_.on_founded, founding, state().given_up));
  }

  // If more folders than the parity covers were replaced at once, nothing in them says so.
  void NoteDisk() {
    NoteFounding();
    if (!noted_on_disk_ || noted_ == 0 || !io_.on_disk_counts) return;
    const core::Node* const node = state().FindNode(self_.receipt());
    if (node == nullptr) return;
    const core::Landmark on_disk = core::LandmarkOnDisk(state());
    const bool is_news = node->disk_since != 0 && on_disk.index > noted_on_disk_->index;
    if (is_news || !core::HasPassed(state(), *noted_on_disk_)) {
      noted_on_disk_ = on_disk;
      io_.disk_loop->Post(std::bind_front(io_.on_disk_counts, noted_, on_disk));
    }
    if (node->disk_since <= state().on_disk) noted_on_disk_.reset();
  }

  [[nodiscard]] std::string TroubleWithDisks(const FolderTrouble& trouble) const {
    if (disk_copy_.NeedsToBeNoted()) {
      return "most state folders were replaced at once, and it cannot note that beside its cluster "
             "file, so the old ones could bring released steps back: mount those, or restart the "
             "node with that file, or a copy, in a folder where it can write";
    }
    const auto counts_on_it = [this](const auto& entry) {
      return core::OnFlash(entry.second, self_.id()) > 0;
    };
    const bool over = trouble.is_bad_flash && std::ranges::none_of(state().steps, counts_on_it);
    return over || trouble.is_only_memory ? "" : trouble.cause;
  }

  wire::Report ReportFor(const wire::Probe& probe) {
    keeper_.Audit();
    if (feed_.Current()) contact_list_.Review();
    const bool sound = !replica_checker_.differs() && keeper_.Sound() && page_keeper_.Sound() &&
                       !contact_list_.writing();
    // A voter that has yet to get its first log, or takes no entries, protects nothing.
    const std::uint64_t seat = member_->KeepsUp() ? member_->seat().id : 0;
    wire::Report report{probe,   self_.id(), self_.info.incarnation, seat, sound,
                        Usage(), Awaiting()};
    report.whole = !replica_checker_.differs() && keeper_.Whole() && !keeper_.DoubtsFlash() &&
                   !disk_copy_.is_damaged();
    report.as_of = state().index;
    const consensus::Lack lack = Lacking();
    report.missing = lack.Nodes();
    report.loss_at_stake = impasse_.AtStake(lack);
    const FolderTrouble trouble = io_.folder_trouble();
    report.folder_trouble = TroubleWithDisks(trouble);
    report.awaits_memory = missing_memory_ && !keeper_.Whole();
    if (report.awaits_memory) report.memory_trouble = MissingMemory::kTrouble;
    if (trouble.is_only_memory) report.memory_trouble = trouble.cause;
    report.folder_in_memory = folder_in_memory_;
    report.ledger_copy_fails = disk_copy_.fails() || disk_copy_.is_damaged();
    report.network_troubles = peers_.obstacles().Some();
    if (!peers_.foreigners().empty()) report.awaiting = enrolment_->DescribeForeigners();
    for (const auto& [node, foreigner] : peers_.foreigners()) report.foreigners.push_back(node);
    if (!leader_) return report;
    for (const consensus::Seat& voter : member_->Voters()) {
      report.voters.emplace_back(voter.node, voter.id);
    }
    return report;
  }

  void FollowLeadership() {
    if (leader_ && (!member_->Leading() || leader_->term() != member_->term())) leader_.reset();
    if (leader_ || !member_->Leading()) return;
    leader_.emplace(self_, state(), *member_, peers_, feed_, proposer_, step_timer_, outreach_,
                    log_clock_);
    const auto [clocks, age] = clocks_.ForNewLeader();
    leader_->Inherit(clocks, age);
    leader_->Tick();
    FollowFeed();
  }

  void FollowFeed() {
    if (std::exchange(shunning_version_, feed_.shunning().version) != feed_.shunning().version) {
      AnnounceShunning();
    }
    if (std::exchange(route_, feed_.route()) == feed_.route()) return;
    heartbeats_.Reset();
    proposer_.Tick();
  }

  void AnnounceShunning() {
    port_.Announce();
    const auto notice = std::make_shared<const Bytes>(Encode(feed_.shunning()));
    for (std::size_t i = 0; i < data_servers_.size(); ++i) {
      io_.data[i]->Post([&server = *data_servers_[i], notice] { server.SetNotice(notice); });
    }
  }

  wire::Heartbeat TakeHeartbeat() {
    wire::Heartbeat heartbeat = port_.TakeLeases();
    heartbeat.node = self_.id();
    heartbeat.incarnation = self_.info.incarnation;
    heartbeat.seat = member_->seat().id;
    heartbeat.pulse = feed_.newest_pulse();
    heartbeat.answering = lookout_.TakeAnswering();
    heartbeat.vitals = vitals_.vitals();
    heartbeat.receiving = store_->served().arrivals.Take();
    heartbeat.patience = gateway_.TakePatience();
    heartbeat.flash_speed = store_->flash_speed();
    return heartbeat;
  }

  void SendHeartbeat() {
    wire::Heartbeat heartbeat = TakeHeartbeat();
    // A node that can talk but not hear is of no use, and should be declared dead.
    if (feed_.InTouch()) uplink_.Send(std::move(heartbeat));
  }

  void HearLongMessages() {
    for (const NodeId from : std::set{feed_.leader(), feed_.upstream()}) {
      if (!port_.LongMessageArrives(from)) continue;
      member_->HearPartOfMessage(from, self_.loop.Now());
      if (from == feed_.upstream()) feed_.HearPartOfMessage();
    }
  }

  void TendPages() {
    if (replica_checker_.differs()) return;
    page_keeper_.Tend();
    page_sender_.Send();
  }

  void TendFolders(Instant now) {
    if (const std::string trouble = io_.folder_trouble().cause; trouble.empty()) {
      folder_warnings_.Reset();
    } else if (folder_warnings_.Due(now, kWarningPeriod)) {
      spdlog::error("{}", trouble);
    }
    if (replica_checker_.differs()) return;
    if (missing_memory_ && !missing_memory_->MayBeNeeded()) {
      missing_memory_.reset();
      io_.disk_loop->Post(io_.on_memory_given_up);
    }
    if (!missing_flash_) return;
    if (missing_flash_->MayBeNeeded()) return missing_flash_->GiveRoomBack();
    missing_flash_.reset();
    store_->GiveUpMissingFlash();
    io_.disk_loop->Post(io_.on_flash_given_up);
  }

  void Tick() {
    const Instant now = self_.loop.Now();
    const Timeouts timeouts(state());
    member_->ExpectDelay(timeouts.slack);
    vitals_.Tick(now, store_->served().received_bytes + store_->served().sent_bytes);
    lookout_.Tick(Votes());
    if (lookout_.FindsSilent(feed_.leader())) member_->Distrust(feed_.leader());
    if (lookout_.HasJustHeard(feed_.leader())) member_->Excuse(feed_.leader(), timeouts.suspect);
    HearLongMessages();
    member_->LeaveGroupBefore(std::max(state().LossAcceptedAt(), peers_.GivenUpAt()));
    member_->Tick(now);
    const consensus::Lack lack = Lacking();
    impasse_.Tick(lack, lack.empty() ? "" : Awaiting(), feed_.InTouch());
    if (const auto error = member_->TakeWriteError(); error && warnings_.Due(now, kWarningPeriod)) {
      spdlog::error("a write to the ledger's log failed: {}", error->message);
    }
    FollowLeadership();
    if (leader_) leader_->Tick();
    if (Votes() && feed_.InTouch()) peers_.NoteVoting();
    peers_.Tick();
    feed_.Tick();
    FollowFeed();
    proposer_.Tick();
    // Before the first copy of the ledger is reported, for which a stream's first writer waits.
    NoteDisk();
    disk_copy_.Tick(Votes());
    gateway_.Tick();
    port_.Tick();
    directory_desk_.Tick();
    if (std::exchange(stand_in_map_version_, state().map_version) != state().map_version) {
      stand_in_.SetMap(core::MapOf(state()));
    }
    replica_checker_.Tick(leader_.has_value(), Votes() ? member_->Voters().size() : 0);
    if (!replica_checker_.differs() && audits_.Due(now, kAuditPeriod)) keeper_.Audit();
    TendPages();
    TendFolders(now);
    true_folder_.Tick();
    if (feed_.Current()) contact_list_.Review();
    enrolment_->Tick(/*may_join=*/!replica_checker_.OfAnotherSalvage() &&
                     !true_folder_.MayHaveToSpeak());
    if (heartbeats_.Due(now, timeouts.heartbeat_period)) SendHeartbeat();
    uplink_.Tick();
    self_.loop.After(kTickPeriod, lifetime_.Guard([this] { Tick(); }));
    if (enrolment_->Dismissed() && io_.on_removed)
      std::exchange(io_.on_removed, nullptr)(enrolment_->refusal());
  }

  NodeIo io_;
  Self self_;
  core::Ledger ledger_{migration::Open, [this](std::uint64_t bytes) { keeper_.ExpectLoan(bytes); },
                       [this] { keeper_.LendEndedSteps(core::LiveSteps::Of(state())); }};
  std::unique_ptr<store::Store> store_;
  std::vector<std::unique_ptr<port::DataServer>> data_servers_;
  transfer::StandIn stand_in_{
      *io_.repair.front(), self_.cluster.credentials,
      std::bind_front(&store::ReadService::TryTakeScratch, &store_->served().reads)};
  std::uint64_t stand_in_map_version_ = 0;
  DirectoryDesk directory_desk_{self_, state(), *io_.repair.back(), *store_};
  Peers peers_;
  Impasse impasse_{self_, state(), peers_};
  DiskCopy disk_copy_;
  StandingNote standing_note_;
  Replica replica_;
  Feed feed_;
  Uplink uplink_;
  Proposer proposer_;
  ReplicaChecker replica_checker_{
      self_,     ledger_,    peers_,         feed_,
      proposer_, disk_copy_, standing_note_, std::bind_front(&StagingNode::OnReloaded, this)};
  Repairer repairer_;
  Keeper keeper_;
  PageKeeper page_keeper_;
  PageSender page_sender_{self_, state(), proposer_, page_keeper_};
  std::optional<MissingFlash> missing_flash_;
  std::optional<MissingMemory> missing_memory_;
  ReplyRoom replies_{
      self_.loop,
      [this] { return HasRoomForLongReply(port_.UnsentBytes(), self_.info.memory_bytes); },
      std::bind_front(&Keeper::LendForReply, &keeper_)};
  Gateway gateway_;
  Surveyor surveyor_;
  LogClock log_clock_;
  KeptClocks clocks_;
  StepHistory history_;
  HistoryDesk history_desk_{self_, state(), history_, peers_, feed_, replies_};
  Lookout lookout_;
  Outreach outreach_{self_, state(), peers_};
  TrueFolder true_folder_{self_, state(), feed_, proposer_, disk_copy_};
  ContactList contact_list_{self_, state(), *io_.disk_loop, io_.list_spares};
  VitalsMeter vitals_;
  StepTimer step_timer_{state()};  // Every node keeps one, so that a new leader knows the times.
  std::unique_ptr<consensus::Member> member_;
  std::optional<Enrolment> enrolment_;
  std::optional<Leader> leader_;
  ControlPort port_;
  std::string folder_in_memory_;
  FoundingId noted_ = 0;
  FoundingId in_unseen_memory_ = 0;              // As in Past, if it has any.
  std::optional<core::Landmark> noted_on_disk_;  // Until the ledger counts on this node's disk.
  std::uint64_t route_ = 0;
  decltype(wire::Shunning::version) shunning_version_;
  Pace audits_;
  Pace heartbeats_;
  Pace warnings_;
  Pace folder_warnings_;
  io::Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::Start(const NodeConfig& config, NodeIo io) {
  const std::size_t founders = config.cluster.founders.size();
  if (founders < kMinNodes || founders > kMaxNodes || config.id >= kMaxNodes ||
      founders <= config.cluster.policy.parity) {
    return Fail(Code::kInvalidArgument, "a cluster has {} to {} nodes", kMinNodes, kMaxNodes);
  }
  auto store = store::Store::Open({.arena = io.arena,
                                   .owner = OwnerOf(config),
                                   .flash = io.flash,
                                   .flash_loop = io.flash_loop,
                                   .flash_bytes = config.flash_bytes,
                                   .flash_bytes_per_s = config.flash_bytes_per_s,
                                   .least_index_bytes = LeastIndexBytes(config.ledger_bytes),
                                   .servers_with_scratch = config.threads_with_scratch,
                                   .arena_pages = io.arena_pages,
                                   .flash_mark = config.flash_mark,
                                   .some_flash_is_missing = config.some_flash_is_missing,
                                   .arena_loops = io.arena_loops});
  if (!store) return Fail(store.error());
  auto node = std::make_unique<StagingNode>(config, std::move(io), std::move(*store));
  if (Status opened = node->Open(config); !opened) return Fail(opened.error());
  return node;
}

}  // namespace sluice::node

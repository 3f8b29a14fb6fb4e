#include "consensus/libraft.h"

#include <algorithm>
#include <cstdint>
#include <cstdio>
#include <span>
#include <string>
#include <utility>

#include "base/periods.h"

// The header's ABI checks are not valid C++.
#pragma push_macro("static_assert")
#define static_assert(...) static_assert(true)  // NOLINT
extern "C" {
#include <raft.h>
}
#pragma pop_macro("static_assert")

static_assert(RAFT_VERSION_MAJOR == 0 && RAFT_VERSION_MINOR == 22,
              "this file corrects libraft 0.22's state in place; review it for another version");

// NOLINTBEGIN(cppcoreguidelines-pro-type-union-access): libraft's events are tagged unions.
namespace sluice::consensus {
namespace {

constexpr unsigned char kMessageVersion = 2;
constexpr const char* kNoAddress = "";

unsigned Millis(Duration duration) { return static_cast<unsigned>(duration / 1ms); }
raft_time Millis(Instant instant) { return instant.time_since_epoch() / 1ms; }

raft_configuration ToLibrary(const Membership& membership) {
  raft_configuration configuration;
  raft_configuration_init(&configuration);
  for (const Server& server : membership) {
    const int error =
        raft_configuration_add(&configuration, server.seat, std::to_string(server.seat).c_str(),
                               server.votes() ? RAFT_VOTER : RAFT_STANDBY);
    Check(error == 0, "libraft accepts a valid membership");
  }
  return configuration;
}

// Whichever event this is given to takes over the configuration.
raft_snapshot_metadata MetadataOf(const Log& log) {
  return {log.base().index, log.base().term, ToLibrary(log.membership()), kGenesisIndex};
}

std::vector<raft_entry> TermsOf(Entries entries) {
  std::vector<raft_entry> terms;
  terms.reserve(entries.size());
  for (const Entry& entry : entries) terms.push_back({entry.term, RAFT_COMMAND});
  return terms;
}

raft_event Arrival(raft_message& message) { return {.type = RAFT_RECEIVE, .receive = {&message}}; }

raft_message From(const RaftMessage& message, raft_message_type type) {
  return {type, message.from, kNoAddress};
}

Libraft::Outgoing FromLibrary(const raft& self, const raft_message& in) {
  Libraft::Outgoing out{{self.id, in.server_id, self.current_term}};
  auto& [from, to, term, body] = out.message;
  switch (in.type) {
    case RAFT_APPEND_ENTRIES: {
      const auto& append = in.append_entries;
      body = Append{{append.prev_log_term, append.prev_log_index}, append.leader_commit};
      out.entries = append.n_entries;
      break;
    }
    case RAFT_APPEND_ENTRIES_RESULT: {
      const auto& reply = in.append_entries_result;
      // After a conflict the library would go back one entry for each round trip.
      const LogIndex last = reply.last_log_index;
      body = AppendReply{reply.rejected,
                         reply.rejected == 0 ? last : std::min<LogIndex>(last, self.commit_index)};
      break;
    }
    case RAFT_REQUEST_VOTE: {
      const auto& request = in.request_vote;
      term = request.term;
      body = VoteRequest{{request.last_log_term, request.last_log_index},
                         request.pre_vote,
                         request.disrupt_leader};
      break;
    }
    case RAFT_REQUEST_VOTE_RESULT: {
      const auto& reply = in.request_vote_result;
      // The library echoes a pre-vote's term, so a candidate would never learn of a higher one.
      term = std::max<Term>(term, reply.term);
      body = VoteReply{reply.vote_granted, reply.pre_vote};
      break;
    }
    case RAFT_INSTALL_SNAPSHOT:
      body = Snapshot{};
      break;
    case RAFT_TIMEOUT_NOW:
      Panic("libraft is never asked to transfer the lead");
  }
  return out;
}

}  // namespace

Libraft::Libraft(SeatId seat, Term term, const Log& log, unsigned seed, const Instant& now)
    : now_(now), raft_(std::make_unique<raft>()) {
  Check(raft_init(raft_.get(), nullptr, nullptr, seat, kNoAddress) == 0, "libraft starts");
  raft_seed(raft_.get(), seed);
  raft_set_pre_vote(raft_.get(), true);
  raft_set_capacity_threshold(raft_.get(), 0);
  raft_set_heartbeat_timeout(raft_.get(), Millis(kRaftHeartbeatPeriod));
  raft_set_max_inflight_entries(raft_.get(), kMaxEntriesInFlight);
  SetElectionTimeout(kElectionTimeout);

  raft_snapshot_metadata metadata = MetadataOf(log);
  std::vector<raft_entry> terms = TermsOf(log.After(log.base().index));
  // Starting prints two positions into 64 bytes, which a later era's terms would overrun. So the
  // library starts on stand-ins that change where the terms do, and gets the terms afterwards.
  metadata.term = 1;
  Term real = 0;
  Term stand_in = 0;
  for (raft_entry& entry : terms) {
    stand_in += std::exchange(real, entry.term) != entry.term ? 1 : 0;
    entry.term = stand_in;
  }
  Step({.type = RAFT_START,
        .start = {term, 0, log.empty() ? nullptr : &metadata, log.base().index + 1, terms.data(),
                  static_cast<unsigned>(terms.size())}});
  raft_trail& trail = raft_->trail;
  trail.snapshot.term = log.base().term;
  for (auto& record : std::span(trail.records, stand_in)) {
    record.term = log.PositionOf(record.index).term;
  }
}

Libraft::~Libraft() { raft_close(raft_.get(), nullptr); }

Term Libraft::term() const { return raft_current_term(raft_.get()); }
bool Libraft::leader() const { return raft_state(raft_.get()) == RAFT_LEADER; }
LogIndex Libraft::committed() const { return raft_commit_index(raft_.get()); }

LogIndex Libraft::Matched(SeatId seat) const {
  raft_index matched = 0;
  return raft_match_index(raft_.get(), seat, &matched) == 0 ? matched : 0;
}

// A step fails only on a message that contradicts a committed entry, and that is ignored.
Libraft::Effects Libraft::Step(raft_event event) {
  const raft_index committed_before = raft_->commit_index;
  const bool was_leader = leader();
  event.time = Millis(now_);
  raft_update update{};
  const int error = raft_step(raft_.get(), &event, &update);
  Check(error == 0 || event.type == RAFT_RECEIVE, "libraft accepts a local event");
  // A late Append would move it back.
  raft_->commit_index = std::max(raft_->commit_index, committed_before);
  if (leader() && !was_leader) elected_at_ = now_;
  if (was_leader && !leader()) SetElectionTimeout(election_timeout_);

  Effects effects{.install = (update.flags & (RAFT_UPDATE_SNAPSHOT)) != 0};
  if ((update.flags & (RAFT_UPDATE_ENTRIES)) != 0) {
    effects.append_from = update.entries.index;
    if (update.entries.batch == &raft_->barrier) raft_free(raft_->barrier.batch);
  }
  effects.messages.reserve(update.messages.n);
  for (const raft_message& message : std::span(raft_->messages, update.messages.n)) {
    effects.messages.push_back(FromLibrary(*raft_, message));
  }
  return effects;
}

Libraft::Effects Libraft::Receive(const RaftMessage& message, Entries entries) {
  if (std::holds_alternative<Append>(message.body) ||
      std::holds_alternative<Snapshot>(message.body)) {
    // The library's answer to a deposed leader has an uninitialised index, which that seat would
    // believe if it had since been elected again.
    if (message.term < term()) return {{{{message.to, message.from, term(), AppendReply{}}}}};
    if (message.term == term() && leader()) return {};
  }
  return std::visit([&](const auto& body) { return Receive(message, body, entries); },
                    message.body);
}

Libraft::Effects Libraft::Receive(const RaftMessage& message, const Append& append,
                                  Entries entries) {
  std::vector<raft_entry> terms = TermsOf(entries);
  // The library frees the first entry's batch unless it asks for entries to be stored.
  if (!terms.empty()) terms.front().batch = raft_malloc(1);
  raft_message in = From(message, RAFT_APPEND_ENTRIES);
  in.append_entries = {kMessageVersion,
                       message.term,
                       append.previous.index,
                       append.previous.term,
                       append.committed,
                       terms.data(),
                       static_cast<unsigned>(terms.size())};
  Effects effects = Step(Arrival(in));
  if (effects.append_from != 0) raft_free(terms.front().batch);
  return effects;
}

Libraft::Effects Libraft::Receive(const RaftMessage& message, const AppendReply& reply,
                                  Entries /*entries*/) {
  // A late rejection of what has since been matched would move the next index below the match.
  const LogIndex matched = Matched(message.from);
  raft_message in = From(message, RAFT_APPEND_ENTRIES_RESULT);
  in.append_entries_result = {kMessageVersion, message.term};
  if (reply.rejected == 0 || reply.rejected > matched) {
    in.append_entries_result.rejected = reply.rejected;
    in.append_entries_result.last_log_index = std::max(reply.last, matched);
  }
  return Step(Arrival(in));
}

Libraft::Effects Libraft::Receive(const RaftMessage& message, const VoteRequest& request,
                                  Entries /*entries*/) {
  raft_message in = From(message, RAFT_REQUEST_VOTE);
  in.request_vote = {kMessageVersion,   message.term,   message.from, request.last.index,
                     request.last.term, request.forced, request.trial};
  // The library lets no standby vote. But one that is asked has been promoted without hearing of
  // it, and there may be no majority without it.
  const std::span servers(raft_->configuration.servers, raft_->configuration.n);
  const auto self = std::ranges::find(servers, raft_->id, &raft_server::id);
  if (self == servers.end()) return Step(Arrival(in));
  const int role = std::exchange(self->role, RAFT_VOTER);
  Effects effects = Step(Arrival(in));
  self->role = role;
  return effects;
}

Libraft::Effects Libraft::Receive(const RaftMessage& message, const VoteReply& reply,
                                  Entries /*entries*/) {
  // In any other state the library would read the wrong member of a union.
  if (raft_state(raft_.get()) != RAFT_CANDIDATE) return {};
  raft_message in = From(message, RAFT_REQUEST_VOTE_RESULT);
  in.request_vote_result = {kMessageVersion, message.term,
                            reply.granted && message.term <= term() + 1, reply.trial};
  return Step(Arrival(in));
}

Libraft::Effects Libraft::Receive(const RaftMessage& message, const Snapshot& snapshot,
                                  Entries /*entries*/) {
  raft_message in = From(message, RAFT_INSTALL_SNAPSHOT);
  in.install_snapshot = {kMessageVersion, message.term, snapshot.base.index, snapshot.base.term};
  return Step(Arrival(in));
}

Libraft::Effects Libraft::Receive(const RaftMessage& message, const TakeOver& take_over,
                                  Entries /*entries*/) {
  raft_message in = From(message, RAFT_TIMEOUT_NOW);
  in.timeout_now = {kMessageVersion, message.term, take_over.last.index, take_over.last.term};
  return Step(Arrival(in));
}

Libraft::Effects Libraft::Tick() {
  if (election_timeout_ > kElectionTimeout && now_ - backed_off_at_ > kCalm) {
    SetElectionTimeout(kElectionTimeout);
    ExpectRoundTrip(expected_round_trip_);
  }
  if (leader()) {
    // The library stops pipelining to a follower not heard since this time, which it resets on
    // every tick. A sliding window keeps a slightly late answer from delaying the next commit.
    // The same window is a new leader's time to hear from a majority.
    const Duration window = 2 * election_timeout_;
    raft_->election_timer_start = Millis(now_ - window);
    raft_->election_timeout = Millis(now_ - elected_at_ < window ? 2 * window : window);
  } else if (Millis(now_) < raft_timeout(raft_.get())) {
    return {};
  } else if (raft_state(raft_.get()) == RAFT_CANDIDATE && !raft_->candidate_state.in_pre_vote) {
    // The library would go on raising the term, alone, with no more pre-votes.
    raft_->candidate_state.in_pre_vote = true;
    raft_->candidate_state.disrupt_leader = false;
    BackOff(election_timeout_ * 3 / 2);
  }
  return Step({.type = RAFT_TIMEOUT});
}

Libraft::Effects Libraft::Stored(LogIndex last) {
  return Step({.type = RAFT_PERSISTED_ENTRIES, .persisted_entries = {last}});
}

Libraft::Effects Libraft::Installed(const Log& log) {
  return Step({.type = RAFT_PERSISTED_SNAPSHOT, .persisted_snapshot = {MetadataOf(log), 0, true}});
}

void Libraft::Compacted(Position base) {
  Step({.type = RAFT_SNAPSHOT, .snapshot = {{base.index, base.term}, 0}});
}

Libraft::Effects Libraft::Submit() {
  raft_entry entry{term(), RAFT_COMMAND, {}, &entry};
  return Step({.type = RAFT_SUBMIT, .submit = {&entry, 1}});
}

Libraft::Effects Libraft::SubmitChange(const Membership& membership) {
  const raft_configuration configuration = ToLibrary(membership);
  raft_entry entry{term(), RAFT_CHANGE, {}, &entry};
  Check(raft_configuration_encode(&configuration, &entry.buf) == 0, "a membership encodes");
  Effects effects = Step({.type = RAFT_SUBMIT, .submit = {&entry, 1}});
  raft_free(entry.buf.base);
  Step({.type = RAFT_CONFIGURATION, .configuration = {effects.append_from, configuration}});
  return effects;
}

// The library's own tracking can file a change under the wrong index, and roll back too far.
void Libraft::Follow(const Membership& membership) {
  raft_configuration_close(&raft_->configuration);
  raft_->configuration = ToLibrary(membership);
  raft_->configuration_committed_index = kGenesisIndex;
}

void Libraft::Hurry() { raft_->election_timer_start = 0; }

void Libraft::PutOffElection() { raft_->election_timer_start = Millis(now_); }

void Libraft::ExpectRoundTrip(Duration round_trip) {
  expected_round_trip_ = round_trip;
  if (round_trip * 3 / 2 > election_timeout_) BackOff(2 * round_trip);
}

void Libraft::AllowForSnapshots(Duration allowance) {
  raft_set_install_snapshot_timeout(raft_.get(), Millis(allowance));
}

void Libraft::BackOff(Duration timeout) {
  backed_off_at_ = now_;
  SetElectionTimeout(std::min(timeout, kMaxElectionTimeout));
}

void Libraft::SetElectionTimeout(Duration timeout) {
  election_timeout_ = timeout;
  raft_set_election_timeout(raft_.get(), Millis(timeout));
}

}  // namespace sluice::consensus
// NOLINTEND(cppcoreguidelines-pro-type-union-access)

#include "room_search/job.h"

#include <algorithm>

#include "core/windows/promise.h"
#include "core/windows/thrift.h"

namespace sluice::test::room {
namespace {

constexpr std::uint64_t kPutsInATurn = 256;

core::Consumer Analyst() { return {"analysis", 0}; }

std::string MonitorName(std::uint32_t number) { return fmt::format("monitor{}", number); }

// Each box has a hole after it.
Declaration DeclarationOf(const Flow& flow, const Shape& shape) {
  Declaration declaration = StepOf(2 * shape.bytes(), shape.ranks);
  declaration.expected_bytes = shape.bytes();
  declaration.fill_timeout = flow.fill_timeout;
  declaration.open_steps = flow.declares_window ? flow.keeps : 0;
  declaration.puts_per_rank = flow.declares_puts ? shape.puts : 0;
  return declaration;
}

core::Layout LayoutOf(const Shape& shape, std::uint64_t number) {
  const std::uint64_t boxes = number / shape.puts + 1 == shape.ranks ? shape.boxes : 1;
  const auto edge = [&](std::uint64_t box) {
    return number * shape.put_bytes + box * shape.put_bytes / boxes;
  };
  core::Layout layout;
  for (std::uint64_t box = 0; box < boxes; ++box) {
    core::Append(layout, 0, 1, {{2 * edge(box)}, {edge(box + 1) - edge(box)}});
  }
  return layout;
}

// What a gateway does before it grants a put.
std::optional<Error> Begin(Rig& rig, const Flow& flow, Step step, const Shape& shape) {
  const core::StagedStep* staged = rig.Find(flow.stream, step);
  if (staged == nullptr || staged->fill.expired) {
    const core::Declare declare = DeclareOf(step, DeclarationOf(flow, shape));
    if (auto error = rig.Apply(flow.stream, declare).error) return error;
    staged = rig.Find(flow.stream, step);
  }
  if (Status fits = core::CheckStillFits(rig.state(), *staged, shape.put_bytes, true); !fits) {
    return fits.error();
  }
  if (core::PutsWait(*staged)) return Error{Code::kBackpressure, "it has no room"};
  return std::nullopt;
}

std::optional<Error> TryPut(Site& site, const Flow& flow, const Shape& shape, Step step,
                            std::uint64_t number, core::Tenure tenure) {
  Rig& rig = site.rig;
  if (auto error = Begin(rig, flow, step, shape)) return error;
  const bool finely =
      core::MustCutFinely(rig.state(), *rig.Find(flow.stream, step), shape.put_bytes);
  const std::optional<Placement> placement = site.Place(shape.put_bytes, flow.packs_by, finely);
  if (!placement) return Error{Code::kBackpressure, "the nodes are full"};
  core::Commit commit = rig.Store(flow.stream, {.step = step,
                                                .rank = static_cast<Rank>(number / shape.puts),
                                                .seal = (number + 1) % shape.puts == 0});
  commit.layout = core::Pack(LayoutOf(shape, number));
  commit.placement = core::Pack(*placement);
  commit.author.tenure = tenure;
  for (const core::Node& node : rig.state().nodes) {
    commit.receipts.push_back(rig.ReceiptOf(node.info.id));
  }
  return rig.Apply(flow.stream, std::move(commit)).error;
}

}  // namespace

Job::Job(Site& site, const JobPlan& plan, SessionId session)
    : site_(site),
      rig_(site.rig),
      plan_(plan),
      session_(session),
      calls_(plan.flows.size() * plan.flows.front().steps.size()) {
  rig_.clients.sessions.push_back(session);
  if (plan.cap) rig_.Apply(core::SetQuota{plan.prefix + "*", {.memory_bytes = plan.cap}});
  for (const Flow& flow : plan.flows) {
    for (std::uint32_t monitor = 0; monitor < flow.monitors; ++monitor) {
      const core::Subscribe subscribe{MonitorName(monitor), {.max_lag = 1}};
      site_.Passes(rig_.Apply(flow.stream, subscribe).error);
    }
  }
}

std::vector<Job::Actor> Job::Actors() {
  std::vector<Actor> actors{[this] { return Read(); }};
  for (std::size_t team = 0; team < kTeams; ++team) {
    actors.emplace_back([this, team] { return Write(team); });
  }
  for (const Flow& flow : plan_.flows) {
    for (std::uint32_t monitor = 0; monitor < flow.monitors; ++monitor) {
      actors.emplace_back([this, &flow, monitor] { return Monitor(flow, MonitorName(monitor)); });
    }
  }
  return actors;
}

std::size_t Job::written() const {
  return std::ranges::min(teams_, {}, &Team::call).call / plan_.flows.size();
}

Job::Turn Job::TurnAt(std::size_t call) const {
  return {plan_.flows[call % plan_.flows.size()], call / plan_.flows.size()};
}

void Job::Crash() {
  const auto between = [&](const Team& team) {
    return team.call == teams_[0].call && team.puts == 0;
  };
  if (crashed_ || teams_[0].call == calls_ || !std::ranges::all_of(teams_, between)) return;
  for (std::size_t team = 0; team < kTeams; ++team)
    std::erase(rig_.clients.sessions, SessionOf(team));
  for (const auto& [stream, tenures] : std::exchange(tenures_, {})) {
    for (Rank rank = 0; rank < tenures.size(); ++rank) {
      rig_.Apply(stream, core::SetLost{rank, Token{launch_}});
    }
    site_.held.erase(stream);
  }
  ++launch_;
  crashed_ = true;
}

SessionId Job::SessionOf(std::size_t team) const {
  return SessionId{static_cast<std::uint64_t>(session_) + launch_ * kTeams + team};
}

bool Job::OpenWriters() {
  for (std::size_t team = 0; team < kTeams && tenures_.empty(); ++team) {
    rig_.clients.sessions.push_back(SessionOf(team));
  }
  for (const Flow& flow : plan_.flows) {
    std::vector<core::Tenure>& tenures = tenures_[flow.stream];
    while (tenures.size() < flow.steps.front().ranks) {
      const std::size_t team = ((tenures.size() + 1) * kTeams - 1) / flow.steps.front().ranks;
      const core::Outcome outcome =
          rig_.Apply(flow.stream, core::SetWriter{.participant = static_cast<Rank>(tenures.size()),
                                                  .token = Token{launch_},
                                                  .session = SessionOf(team),
                                                  .host = "compute",
                                                  .opened_at = rig_.state().index});
      if (!site_.Passes(outcome.error)) {
        site_.held[flow.stream][written() * flow.stride] = outcome.error.value().message;
        return false;
      }
      tenures.push_back(outcome.tenure);
      site_.held.erase(flow.stream);
    }
  }
  return true;
}

bool Job::Write(std::size_t team) {
  auto& [call, puts] = teams_.at(team);
  if (crashed_ || call == calls_ || TurnAt(call).ordinal >= writes_until || !OpenWriters()) {
    return false;
  }
  const Turn turn = TurnAt(call);
  const auto first_put_of = [&](std::size_t of) {
    return turn.shape().ranks * of / kTeams * turn.shape().puts;
  };
  for (std::uint64_t made = 0; first_put_of(team) + puts < first_put_of(team + 1); ++made, ++puts) {
    if (made == kPutsInATurn) return true;
    site_.held[turn.flow.stream].erase(turn.step());
    if (const std::optional<Error> error = Put(turn, first_put_of(team) + puts)) {
      site_.Passes(error);
      site_.held[turn.flow.stream][turn.step()] = error->message;
      return made > 0;
    }
  }
  ++call;
  puts = 0;
  if (written() * plan_.flows.size() == calls_) {
    for (const Flow& flow : plan_.flows) rig_.Apply(flow.stream, core::CloseStream{});
  }
  return true;
}

std::optional<Error> Job::Put(const Turn& turn, std::uint64_t number) {
  const core::Tenure tenure = tenures_.at(turn.flow.stream).at(number / turn.shape().puts);
  return TryPut(site_, turn.flow, turn.shape(), turn.step(), number, tenure);
}

// As a gateway does, it pins a step as soon as that is declared.
bool Job::Read() {
  if (!reads || finished()) return false;
  const Turn turn = TurnAt(read_);
  const Flow& flow = turn.flow;
  const core::StagedStep* staged = rig_.Find(flow.stream, turn.step());
  reader_waits_for.clear();
  if (staged == nullptr) {
    rig_.Apply(core::AwaitStream{flow.stream});
    return false;
  }
  if (!staged->opens.pins.contains({Analyst(), Token{1}})) {
    const core::Pin pin{turn.step(), Analyst(), Token{1}, 0, session_};
    if (const auto error = rig_.Apply(flow.stream, pin).error; !site_.Passes(error)) {
      if (staged->complete()) reader_waits_for = error.value().message;
      return false;
    }
  }
  if (!staged->complete()) return false;
  if (!staged->catalog.present()) {
    rig_.Apply(core::StepCommand{staged->generation, core::WantCatalog{core::CatalogUse::kCall}});
    reader_waits_for = "the catalog of " + staged->Name();
    return false;
  }
  const bool last = turn.ordinal + 1 == flow.steps.size();
  const std::size_t oldest = core::Excess(turn.ordinal + 1, flow.keeps);
  const std::size_t end = last ? flow.steps.size() : core::Excess(turn.ordinal + 2, flow.keeps);
  for (std::size_t ordinal = oldest; ordinal < end; ++ordinal) {
    site_.Passes(rig_.Apply(flow.stream, core::Release{ordinal * flow.stride, Analyst()}).error);
  }
  ++read_;
  return true;
}

// It opens the oldest step that it has, and releases that in its next turn.
bool Job::Monitor(const Flow& flow, const std::string& group) {
  const auto& groups = rig_.StreamOf(flow.stream).subscriptions.groups;
  if (!groups.contains(group) || groups.at(group).lag.held.empty()) return false;
  const Step step = *groups.at(group).lag.held.begin();
  const core::Consumer monitor{group, 0};
  if (rig_.Find(flow.stream, step)->opens.pins.contains({monitor, Token{1}})) {
    const core::Release release{.step = step, .consumer = monitor, .ranks = 1};
    return site_.Passes(rig_.Apply(flow.stream, release).error);
  }
  const core::Pin pin{step, monitor, Token{1}, 0, session_};
  return site_.Passes(rig_.Apply(flow.stream, pin).error) &&
         site_.Passes(rig_.Apply(flow.stream, core::Delivered{step, monitor}).error);
}

bool TryPutWhole(Site& site, const std::string& stream, std::uint64_t bytes) {
  const Flow flow{.stream = stream, .fill_timeout = 1h};
  return site.Passes(TryPut(site, flow, {.put_bytes = bytes}, 0, 0, 0));
}

}  // namespace sluice::test::room

#include "scenarios/player.h"

#include <algorithm>
#include <stdexcept>

#include "core/admission/waits.h"
#include "core/membership/membership.h"
#include "core/steps/verdicts.h"
#include "support/results.h"

namespace sluice::test {
namespace {

std::string AnswerOf(const core::Outcome& outcome) {
  return outcome.error ? Describe(*outcome.error) : "ok";
}

core::Consumer ConsumerOf(Line& line) {
  return {line.Text("group").value_or("analysis"), static_cast<Rank>(line.Number("consumer", 0))};
}

Declaration DeclarationOf(Line& line) {
  Declaration declaration = StepOf(line.Number("bytes", 8192), line.Number("participants", 1),
                                   line.Number("consumers", 1));
  if (const auto group = line.Text("also")) declaration.consumers.push_back({*group, 1});
  declaration.fill_timeout = line.Time("timeout", declaration.fill_timeout);
  declaration.queue_limit = line.Number("queue", 0);
  declaration.keep_newest = line.Flag("kept");
  if (declaration.consumers[0].ranks == 0)
    declaration.consumers.erase(declaration.consumers.begin());
  return declaration;
}

SessionId SessionNamed(const std::string& process) {
  return SessionId{ChecksumOf(Encode(process))};
}

std::string_view WhereIs(const core::StagedStep& staged) {
  bool in_memory = false;
  bool on_flash = false;
  for (const auto& [node, share] : staged.storage.shares) {
    in_memory |= share.resident() > 0;
    on_flash |= share.spilled > 0;
  }
  if (in_memory) return on_flash ? " in both" : " in memory";
  return on_flash ? " on flash" : "";
}

}  // namespace

std::string Player::Play(Line& line) {
  static const std::map<std::string, std::string (Player::*)(Line&)> kVerbs{
      {"cluster", &Player::Cluster}, {"node", &Player::Node},       {"adopt", &Player::Adopt},
      {"writer", &Player::Writer},   {"declare", &Player::Declare}, {"put", &Player::Put},
      {"write", &Player::Write},     {"open", &Player::Open},       {"next", &Player::Next},
      {"unpin", &Player::Unpin},     {"resume", &Player::Resume},   {"release", &Player::Release},
      {"retire", &Player::Retire},   {"close", &Player::Close},     {"abort", &Player::Abort},
      {"rewind", &Player::Rewind},   {"kill", &Player::Kill},       {"advance", &Player::Advance},
      {"again", &Player::Again},     {"show", &Player::Show},       {"await", &Player::Await}};
  std::string answer = std::invoke(kVerbs.at(line.verb), this, line);
  line.CheckAllUsed();
  return answer;
}

std::string Player::Cluster(Line& line) {
  RigOptions options{.nodes = static_cast<NodeId>(ToNumber(line.subject))};
  options.memory_bytes = line.Number("memory", options.memory_bytes);
  options.flash_bytes = line.Number("flash", options.flash_bytes);
  options.ledger_bytes = line.Number("ledger", options.ledger_bytes);
  rig_.emplace(options);
  return "ok";
}

std::string Player::Node(Line& line) {
  const auto id = static_cast<NodeId>(ToNumber(line.subject));
  const core::Node& node = rig_->state().nodes.at(id);
  if (line.Flag("restarts")) return Send(line, rig_->Restart(id));
  if (line.Flag("returns")) {
    rig_->silent.erase(id);
    return Send(line, core::Join{node.info, node.info.incarnation});
  }
  if (line.Flag("stops")) {
    rig_->silent.insert(id);
    return "ok";
  }
  return fmt::format("{}, {}", StateName(node.state()),
                     node.stored_bytes > 0 ? "holding" : "empty");
}

std::string Player::Adopt(Line& line) {
  const core::StagedStep& staged = *rig_->Find(line.stream(), line.step());
  const Placement placement = staged.contents.placements[0].Copy();
  const auto fragment = std::ranges::find(placement.nodes, line.Number("from", 0));
  const core::Adopt adopt{rig_->ReceiptOf(line.Number("to", 0)), placement.put,
                          static_cast<std::uint32_t>(fragment - placement.nodes.begin()),
                          rig_->state().map_version};
  return Send(line, core::StepCommand{staged.generation, adopt});
}

std::string Player::Writer(Line& line) {
  const auto rank = static_cast<Rank>(line.Number("rank", 0));
  core::SetWriter& writer = writers_[{line.stream(), rank}];
  if (line.Flag("opens")) {
    const LogIndex now = rig_->state().index;
    writer = {rank, Token{now}, SessionOf(line), {}, fmt::format("compute{}", rank), now};
    return Tell(line, writer);
  }
  if (line.Flag("closes")) {
    writer.state = core::Attachment::kClosed;
    return Tell(line, writer);
  }
  rig_->clients.putting = {{writer.token, line.Number("held-in", 0)}};
  return "ok";
}

std::string Player::Declare(Line& line) {
  core::Declare declare = DeclareOf(line.step(), DeclarationOf(line));
  declare.as_of = rig_->state().index;
  return Tell(line, declare);
}

std::string Player::Put(Line& line) {
  const std::string range = line.Text("range").value_or("0..0");
  const std::size_t dots = range.find("..");
  return Tell(line, rig_->Store(line.stream(),
                                {line.step(), static_cast<Rank>(line.Number("rank", 0)),
                                 ToNumber(range.substr(0, dots)), ToNumber(range.substr(dots + 2)),
                                 line.Flag("seal"), line.Text("data").value_or("")}));
}

std::string Player::Write(Line& line) {
  const Declaration declaration = DeclarationOf(line);
  const core::Outcome declared = rig_->Apply(line.stream(), DeclareOf(line.step(), declaration));
  if (declared.error) return AnswerOf(declared);
  return Tell(line,
              rig_->Store(line.stream(), {line.step(), 0, 0, declaration.arrays[0].shape[0]}));
}

std::string Player::Open(Line& line) {
  std::string pinned = Tell(line, PinOf(line));
  if (pinned != "ok") return pinned;
  const core::StagedStep& staged = *rig_->Find(line.stream(), line.step());
  if (!staged.complete()) return Describe(core::WhyUnfinished(rig_->state(), staged));
  return fmt::format("{} bytes", staged.contents.written_bytes);
}

std::string Player::Next(Line& line) {
  const Result<const core::StagedStep*> next = core::NextToRead(
      rig_->state(), line.stream(), rig_->StreamOf(line.stream()), ConsumerOf(line), {}, {});
  return next ? fmt::format("step {}", (*next)->step) : Describe(next.error());
}

std::string Player::Await(Line& line) { return Send(line, core::AwaitStream{line.stream()}); }

std::string Player::Unpin(Line& line) { return Tell(line, core::Unpin{PinOf(line)}); }

std::string Player::Resume(Line& line) {
  core::Resume resume{ConsumerOf(line)};
  resume.ranks = line.Number("ranks", 0);
  return Tell(line, resume);
}

std::string Player::Release(Line& line) {
  core::Release release{line.step(), ConsumerOf(line), line.Flag("saw-incomplete")};
  release.ranks = line.Number("ranks", 0);
  return Tell(line, release);
}

std::string Player::Retire(Line& line) {
  const core::Consumer consumer = ConsumerOf(line);
  return Tell(line, core::Retire{{consumer.group, consumer.rank}});
}

std::string Player::Close(Line& line) { return Tell(line, core::CloseStream{rig_->state().index}); }

std::string Player::Abort(Line& line) {
  return Tell(line, core::Abort{line.step(), rig_->state().index});
}

std::string Player::Rewind(Line& line) {
  const LogIndex now = rig_->state().index;
  return Tell(line, core::Rewind{line.step(), Token{now}, now});
}

std::string Player::Kill(Line& line) {
  return std::erase(rig_->clients.sessions, SessionNamed(line.subject)) > 0 ? "ok" : "not running";
}

std::string Player::Advance(Line& line) {
  rig_->Advance(ToTime(line.subject));
  return "ok";
}

std::string Player::Again(Line& line) { return Send(line, labelled_.at(line.subject)); }

std::string Player::Show(Line& line) {
  const core::StagedStep* staged = rig_->Find(line.stream(), line.step());
  if (staged == nullptr) {
    return rig_->StreamOf(line.stream()).history.freed.Has(line.step()) ? "freed" : "unknown";
  }
  if (staged->state() == BufferState::kWaiting) {
    return "waiting: " + core::Waits(rig_->state()).Of(*staged).words;
  }
  return fmt::format("{}{}", StateName(staged->state()), WhereIs(*staged));
}

std::string Player::Send(Line& line, core::Command command) {
  labelled_[line.label] = command;
  return line.Flag("delayed") ? "ok" : AnswerOf(rig_->Apply(std::move(command)));
}

std::string Player::Tell(Line& line, core::StreamCommand::Action action) {
  return Send(line, rig_->About(line.stream(), std::move(action)));
}

SessionId Player::SessionOf(Line& line) {
  return rig_->clients.sessions.emplace_back(SessionNamed(line.Text("process").value_or("main")));
}

core::Pin Player::PinOf(Line& line) {
  return {line.step(), ConsumerOf(line), Token{1},
          static_cast<std::uint32_t>(line.Number("attempt", 0)), SessionOf(line)};
}

}  // namespace sluice::test

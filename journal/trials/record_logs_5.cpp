// Records disorderly logs of release 0.5.0, and the hash of the snapshot after each entry. It is
// built at 7952e1ee, with that commit's rig, its libraries, and its churn as varied by the sed in
// record_logs_2.cpp:
//   record_logs_5 30 500 logs-5
// Beyond record_logs_4.cpp it adds what the release brought: steps that two runs have put to,
// groups that grow, and archives' claims.
#include <cstdio>
#include <cstdlib>

#include "scenarios/catalog_nodes.h"
#include "unit/core/churn.h"
#include "core/recovery/salvage.h"
#include "core/streams/portable.h"

using namespace sluice;

struct Log {
  Bytes snapshot;
  std::vector<std::pair<Bytes, std::uint32_t>> entries;
};

void PutWhole(test::Rig& rig, const std::string& name, Step step) {
  rig.Apply(name, test::DeclareOf(step, test::StepOf(100)));
  const core::StagedStep* staged = rig.Find(name, step);
  if (staged != nullptr && !staged->complete()) rig.Apply(name, rig.Store(name, {step, 0, 0, 100}));
}

void Extra(test::Rig& rig, sim::Rng& rng) {
  const core::State& state = rig.state();
  const core::Consumer consumer{"analysis", static_cast<Rank>(rng.Below(2))};
  const std::string brief = fmt::format("brief-{}", rng.Below(60));
  switch (rng.Below(18)) {
    case 0:
      if (state.nodes.size() < 5) break;
      rng.Percent(50) ? rig.Apply(core::Drain{4, state.map_version})
                      : rig.Apply(core::Remove{4, state.map_version});
      break;
    case 1:
      rig.Apply(rng.OneOf({"ocean", "ice"}), core::Confirm{consumer});
      rig.Apply(rng.OneOf({"ocean", "ice"}), core::Resume{consumer, rng.Percent(50)});
      break;
    case 2:
      for (NodeId node = 0; node < 3; ++node)
        rig.Apply(core::OnDisk{rig.ReceiptOf(node), state.index});
      break;
    case 3:
      rig.Apply(core::SetQuota{rng.OneOf({"ice", "brief-*"}), {rng.OneOf({5 * kMiB, 8 * kMiB})}});
      break;
    case 4:
      rng.Percent(10) ? rig.Apply(core::ForgetStreams{}) : rig.Apply(core::BeginReign{rng.Next()});
      break;
    case 5: {
      const std::string name = rng.OneOf({"ocean", "ice"});
      const Step step = rig.StreamOf(name).history.freed.FirstAbsentFrom(0);
      rig.Apply(name,
                rng.OneOf<core::StreamCommand::Action>(
                    {core::Postpone{consumer}, core::Delivered{step, consumer, rng.Percent(50)},
                     core::Mark{Bytes(5)}, core::WithdrawPins{consumer, Token{rng.Next()}},
                     core::EndHold{rig.StreamOf(name).late.held_at}}));
      break;
    }
    case 6: {
      const Declaration declaration = test::StepOf(100);
      const std::string name = "imported-" + brief;
      rig.Apply(name, core::Import{
                          core::ImportStream{7, core::PortableRecord(rig.StreamOf("ice")), {900}}});
      rig.Apply(name,
                core::Import{core::ImportStep{
                    900, rng.Next(), 0, core::PutSettings::Of(declaration), declaration, {{}}}});
      if (rig.Find(name, 900) == nullptr || rig.Find(name, 900)->complete()) break;
      rig.Apply(name, rig.Store(name, {900, 0, 0, 100}));
      if (rng.Percent(70)) rig.Apply(name, core::Release{900, {"analysis", 0}});
      break;
    }
    case 7: {
      const Step step = rig.StreamOf("shared").End();
      rig.Apply("shared", core::Subscribe{"pool", {}, state.index, true});
      PutWhole(rig, "shared", step);
      rig.Apply("shared",
                core::Pin{step, {"pool", 0}, Token{rng.Next()}, 0, rng.Pick(rig.clients.sessions)});
      break;
    }
    case 8: {
      PutWhole(rig, "backlog", rig.StreamOf("backlog").End());
      std::vector<Generation> complete;
      for (const auto& [generation, staged] : state.steps)
        if (staged.complete()) complete.push_back(generation);
      for (const Generation step : complete) rig.Apply(core::StepCommand{step, core::StartSpill{}});
      break;
    }
    case 9:
    case 10: {
      const Step step = rng.Below(4);
      const auto rank = static_cast<Rank>(rng.Below(3));
      const core::SetWriter open{.participant = rank, .token = Token{rng.Next()}, .session = rng.Pick(rig.clients.sessions),
                                 .opened_at = state.index, .run = {rng.OneOf({"", "first", "second"})}};
      const core::Tenure tenure = rig.Apply("runs", open).tenure;
      rig.Apply("runs", test::DeclareOf(step, test::StepOf(300, 3)));
      if (rig.Find("runs", step) == nullptr) break;
      core::Commit put = rig.Store("runs", {step, rank, rank * 100, rank * 100 + 100});
      put.author.tenure = tenure;
      rig.Apply("runs", put);
      break;
    }
    case 11: {
      const Step step = rig.StreamOf("grown").End();
      const std::uint32_t ranks = 2 + step / 2;
      rig.Apply("grown", test::DeclareOf(step, test::StepOf(100, 1, ranks)));
      if (rig.Find("grown", step) == nullptr) break;
      rig.Apply("grown", rig.Store("grown", {step, 0, 0, 100}));
      rig.Apply("grown", core::Release{.step = rng.Below(step + 1), .consumer = consumer, .ranks = rng.OneOf({0U, 2U, ranks})});
      break;
    }
    case 12:
      rig.Apply("backlog", core::ClaimGroup{"analysis", {.folder = 3, .path = "out", .binds = true, .process = 4}});
      break;
    default:
      for (int stream = 0; stream < 3; ++stream) {
        const std::string name = brief + std::string(stream, '+');
        const Step step = rng.Below(3);
        PutWhole(rig, name, step);
        rig.Apply(name, core::Release{step, {"analysis", 0}});
        rig.Apply(name, core::CloseStream{});
      }
  }
}

int main(int, char** argv) {
  std::vector<Log> logs;
  std::size_t dormant = 0, away = 0, quotas = 0, lent = 0, subscribed = 0;
  for (int seed = 0; seed < std::atoi(argv[1]); ++seed) {
    test::Churn churn(seed, seed % 3 != 0);
    test::Rig& rig = churn.rig();
    sim::Rng rng(~seed);
    auto& ledger = const_cast<core::Ledger&>(rig.ledger());
    auto& state = const_cast<core::State&>(ledger.state());
    if (seed % 2 == 1) state.on_disk = 1;
    rig.on_applied = [&](const auto&, ByteView entry, const auto&) {
      logs.back().entries.emplace_back(Bytes(entry.begin(), entry.end()),
                                       ChecksumOf(ledger.Snapshot()));
    };
    test::CatalogNodes nodes(rig, {.page_bytes = 64, .longest_stay = 300ms});
    for (int half = 0; half < 2; ++half) {
      if (half == 1 && seed % 4 == 3) {
        ledger.Salvage({kEraSpan, NextEra(state.era, rng.Next()), seed % 8 == 3});
        state.changes = {};
      }
      logs.push_back({ledger.Snapshot()});
      for (int event = 0; event < std::atoi(argv[2]) / 2; event += 10) {
        churn.Run(10);
        Extra(rig, rng);
        if (auto commands = nodes.Commands(); !commands.empty()) rig.Apply(std::move(commands));
      }
      dormant += state.dormant.streams > 0;
      quotas += !state.quotas.empty();
      lent += state.lent_bytes() > 0;
      for (const auto& [name, stream] : state.streams)
        subscribed += stream.subscriptions.groups.size();
      for (const auto& [generation, staged] : state.steps) away += !staged.catalog.present();
    }
  }
  std::fprintf(
      stderr,
      "%zu logs end with: dormant %zu, quotas %zu, loan %zu; subscribers %zu, catalogs away %zu\n",
      logs.size(), dormant, quotas, lent, subscribed, away);
  const Bytes out = Encode(logs);
  std::FILE* const file = std::fopen(argv[3], "w");  // The warden logs to standard output.
  std::fwrite(out.data(), 1, out.size(), file);
  std::fclose(file);
}

// Records disorderly logs of release 0.6.0, and the hash of the snapshot after each entry. It is
// built at 16253240, with that commit's rig, its libraries, and its churn as varied by the sed in
// record_logs_2.cpp:
//   record_logs_6 30 500 logs-6
// Beyond record_logs_5.cpp it adds what the release brought: batches, and fixed arrays.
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
  switch (rng.Below(21)) {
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
    case 13:
    case 14:
    case 15: {
      const Step step = rig.StreamOf("grids").End() - (rig.StreamOf("grids").End() > 0 && rng.Percent(60));
      const auto rank = static_cast<Rank>(rng.Below(2));
      Declaration declaration = test::StepOf(200, 2);
      declaration.arrays.push_back(declaration.arrays[0]);
      declaration.arrays[1].name = "grid";
      declaration.arrays[1].fixed = true;
      const core::Tenure tenure = rig.Apply("grids", core::SetWriter{.participant = rank, .token = Token{rng.Next()},
          .session = rng.Pick(rig.clients.sessions), .opened_at = state.index, .run = {"model"}}).tenure;
      rig.Apply("grids", test::DeclareOf(step, declaration));
      if (rig.Find("grids", step) == nullptr) break;
      core::Commit both = rig.Store("grids", {step, rank, 0, 200});
      core::Layout layout;
      core::Append(layout, 0, 1, {{rank * 100U}, {100}});
      std::vector<core::Member> members;
      for (std::uint32_t array = 0; array < 2; ++array) {
        for (core::Patch& patch : layout) patch.first_array = array;
        members.push_back({rank, array == 1 && rng.Percent(80), core::Pack(layout), both.contents, array * 100});
        members.back().author.tenure = tenure;
      }
      members[1].fixed_sum = rng.Percent(90) ? rank + 1 : 7;
      members[1].fixed_counts = {{1, {100, 90}}};
      rig.Apply("grids", core::CommitBatch{step, both.generation, both.placement, both.receipts, both.as_of, both.declared, members});
      break;
    }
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
  std::size_t dormant = 0, away = 0, quotas = 0, lent = 0, subscribed = 0, batched = 0, fixed = 0;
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
      for (const auto& [generation, staged] : state.steps) {
        batched += staged.stream == "grids" && staged.contents.written_bytes > 0;
        fixed += staged.complete() && staged.contents.fixed_sum != 0;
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
      "%zu logs end with: dormant %zu, quotas %zu, loan %zu; subscribers %zu, catalogs away %zu, batched %zu, fixed %zu\n",
      logs.size(), dormant, quotas, lent, subscribed, away, batched, fixed);
  const Bytes out = Encode(logs);
  std::FILE* const file = std::fopen(argv[3], "w");  // The warden logs to standard output.
  std::fwrite(out.data(), 1, out.size(), file);
  std::fclose(file);
}

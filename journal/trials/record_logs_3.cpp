// Records disorderly logs of release 0.3.0, and the hash of the snapshot after each entry. It is
// built at f2b4145, with that commit's rig, its libraries, and its churn as varied by the sed in
// record_logs_2.cpp:
//   record_logs_3 SEEDS EVENTS logs-3
// It adds to that program the commands that the release brought, and half of its salvages miss
// disks, one of which then brings its steps and vouches.
#include <cstdio>
#include <cstdlib>

#include "core/membership/brought.h"
#include "core/membership/rivals.h"
#include "core/membership/withheld.h"
#include "core/streams/portable.h"
#include "unit/core/churn.h"

using namespace sluice;

struct Log {
  Bytes snapshot;
  std::vector<std::pair<Bytes, std::uint32_t>> entries;
};

void Extra(test::Rig& rig, sim::Rng& rng) {
  const core::State& state = rig.state();
  const core::Consumer consumer{"analysis", static_cast<Rank>(rng.Below(2))};
  const std::string brief = fmt::format("brief-{}", rng.Below(60));
  switch (rng.Below(14)) {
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
      for (NodeId node = 0; node < 3; ++node) rig.Apply(core::OnDisk{rig.ReceiptOf(node), state.index});
      break;
    case 3:
      if (state.buffers.empty() || state.buffers.begin()->second.shares.empty()) break;
      rig.Apply(core::BufferCommand{
          state.buffers.begin()->first,
          core::WriteOff{rig.ReceiptOf(state.buffers.begin()->second.shares.begin()->first), state.index,
                         state.buffers.begin()->second.shares.begin()->second.bytes, 0}});
      break;
    case 4:
      rng.Percent(10) ? rig.Apply(core::ForgetStreams{}) : rig.Apply(core::BeginReign{rng.Next()});
      break;
    case 5: {
      const std::string name = rng.OneOf({"ocean", "ice"});
      const Step step = rig.StreamOf(name).freed.FirstAbsentFrom(0);
      rig.Apply(name, rng.OneOf<core::StreamCommand::Action>(
          {core::Postpone{consumer}, core::Delivered{step, consumer, rng.Percent(50)}, core::Mark{Bytes(5)},
           core::WithdrawPins{consumer, Token{rng.Next()}}, core::EndHold{rig.StreamOf(name).held_at},
           core::Import{core::AwaitRestore{}}}));
      break;
    }
    case 6: {
      const Declaration declaration = test::StepOf(100);
      const std::string name = "imported-" + brief;
      rig.Apply(name, core::Import{core::ImportStream{7, core::PortableRecord(rig.StreamOf("ice")), {900}}});
      rig.Apply(name, core::Import{core::ImportStep{900, rng.Next(), 0, core::PutSettings::Of(declaration), declaration, {{}}}});
      if (rig.Find(name, 900) == nullptr) break;
      rig.Apply(name, rig.Store(name, {900, 0, 0, 100}));
      if (rng.Percent(70)) rig.Apply(name, core::Release{900, {"analysis", 0}});
      break;
    }
    case 7:
      rig.Apply(rng.Percent(90) ? core::Command(core::AwaitStream{brief}) : core::MeetFounding{rng.Next()});
      break;
    case 8: {
      std::vector<Generation> complete;
      for (const auto& [generation, buffer] : state.buffers) if (buffer.complete()) complete.push_back(generation);
      for (const Generation step : complete) rig.Apply(core::BufferCommand{step, core::StartSpill{}});
      break;
    }
    default:
      for (int stream = 0; stream < 3; ++stream) {
        const std::string name = brief + std::string(stream, '+');
        const Step step = rng.Below(3);
        rig.Apply(name, test::DeclareOf(step, test::StepOf(100)));
        if (rig.Find(name, step) == nullptr) continue;
        rig.Apply(name, rig.Store(name, {step, 0, 0, 100}));
        rig.Apply(name, core::Release{step, {"analysis", 0}});
        rig.Apply(name, core::CloseStream{});
      }
  }
}

int main(int, char** argv) {
  std::vector<Log> logs;
  std::size_t dormant = 0, removed = 0, lost = 0, short_of = 0, lent = 0, withheld = 0, brought = 0;
  for (int seed = 0; seed < std::atoi(argv[1]); ++seed) {
    test::Churn churn(seed);
    sim::Rng rng(~seed);
    auto& ledger = const_cast<core::Ledger&>(churn.rig().ledger());
    auto& state = const_cast<core::State&>(ledger.state());
    if (seed % 2 == 1) state.on_disk = 1;
    churn.rig().on_applied = [&](const auto&, ByteView entry, const auto&) {
      logs.back().entries.emplace_back(Bytes(entry.begin(), entry.end()), ChecksumOf(ledger.Snapshot()));
    };
    Bytes stale;
    for (int half = 0; half < 2; ++half) {
      core::Ledger later;
      if (half == 1 && seed % 4 == 2) {
        for (Step step = 0; step < 3; ++step) {
          test::Rig& rig = churn.rig();
          rig.Apply("kept", test::DeclareOf(step, test::StepOf(100)));
          if (rig.Find("kept", step) == nullptr) continue;
          rig.Apply("kept", rig.Store("kept", {step, 0, 0, 100}));
          rig.Apply(core::BufferCommand{rig.Find("kept", step)->generation, core::StartSpill{}});
        }
        std::ignore = later.Replace(ledger.Snapshot());
        if (seed % 8 == 2) std::ignore = ledger.Replace(stale);
        for (core::Node& node : state.nodes) node.info.disk = 1 + node.info.id;
        core::DiskIds disks;
        for (const core::Node& node : state.nodes) disks[node.info.id] = ~node.info.disk;
        ledger.Salvage({kEraSpan, NextEra(state.era, rng.Next()), false, core::MissedBy(state, disks)});
        state.changes = {};
      }
      if (half == 1 && seed % 4 == 3) {
        ledger.Salvage({kEraSpan, NextEra(state.era, rng.Next()), seed % 8 == 3});
        state.changes = {};
      }
      logs.push_back({ledger.Snapshot()});
      const core::State& copy = later.state();
      const std::size_t known = state.buffers.size();
      for (const auto& [name, stream] : copy.streams) {
        churn.rig().Apply(core::Bring{kEraSpan, copy.index, name, core::HistoryToBring(copy, stream)});
        for (const auto& [step, generation] : stream.live) {
          const core::Buffer& buffer = copy.buffers.at(generation);
          if (buffer.lasting()) churn.rig().Apply(core::Bring{kEraSpan, copy.index, name, core::RecordToBring(buffer)});
        }
      }
      brought += state.buffers.size() > known;
      // Those that miss disks stay short, since the churn would soon rewind what is withheld.
      for (int event = 0; event < (copy.index > 0 ? 30 : std::atoi(argv[2]) / 2); event += 10) {
        if (event == 50) stale = ledger.Snapshot();
        if (copy.index > 0 && event == 10) {
          churn.rig().Apply(core::Vouch{kEraSpan, 1, 2, copy.index, state.index});
          if (seed % 16 == 6) churn.rig().Apply(core::WhatEndedIn(copy, state));
        }
        churn.Run(10);
        Extra(churn.rig(), rng);
      }
      dormant += state.dormant.streams > 0;
      withheld += std::ranges::any_of(state.streams, [](const auto& s) { return s.second.withheld_at != 0 && !s.second.live.empty(); });
      removed += state.nodes.back().removed;
      short_of += !state.short_of_metadata.empty();
      lent += state.lent_bytes() > 0;
      for (const auto& [generation, buffer] : state.buffers) lost += buffer.lost;
    }
  }
  std::fprintf(stderr, "%zu logs end with: dormant %zu, removed %zu, full %zu, loan %zu, withheld %zu, brought %zu; lost steps %zu\n",
               logs.size(), dormant, removed, short_of, lent, withheld, brought, lost);
  const Bytes out = Encode(logs);
  std::FILE* const file = std::fopen(argv[3], "w");  // The warden logs to standard output.
  std::fwrite(out.data(), 1, out.size(), file);
  std::fclose(file);
}

// Fails when an encoding changes and its version does not. For a version that is not yet released,
// write its files again with
//   SLUICE_WRITE_GOLDEN=1 build/bin/core_test --gtest_filter='Golden.*'
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>

#include <boost/algorithm/hex.hpp>

#include "core/views.h"
#include "scenarios/rig.h"
#include "support/results.h"
#include "unit/core/examples.h"
#include "wire/control_messages.h"
#include "wire/data_messages.h"
#include "wire/handshake.h"

namespace sluice::test {
namespace {

using Lines = std::vector<std::string>;

std::string Hex(const Bytes& bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

Bytes FromHex(const std::string& hex) {
  const std::string raw = boost::algorithm::unhex(hex);
  const ByteView bytes = std::as_bytes(std::span(raw));
  return {bytes.begin(), bytes.end()};
}

Lines Golden(const std::string& name, unsigned version, const Lines& present) {
  const std::string path = fmt::format("{}/{}-{}.hex", SLUICE_GOLDEN, name, version);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is one thread.
  if (std::getenv("SLUICE_WRITE_GOLDEN") != nullptr) {
    std::ofstream(path) << fmt::format("{}\n", fmt::join(present, "\n"));
  }
  std::ifstream file(path);
  EXPECT_TRUE(file.is_open()) << path << " is missing";
  return {std::istream_iterator<std::string>(file), {}};
}

unsigned LedgerFormat() { return std::to_integer<unsigned>(core::Ledger().Snapshot()[0]); }

template <class T>
void ExpectUnchanged(const std::string& name, unsigned version) {
  Lines present;
  for (const T& example : Examples::Of<T>()) present.push_back(Hex(Encode(example)));
  EXPECT_TRUE(Golden(name, version, present) == present)
      << "the encoding of " << name << " has changed: see the top of this file";
}

TEST(Golden, LedgerEncodings) {
  ExpectUnchanged<core::Batch>("ledger-batch", LedgerFormat());
  ExpectUnchanged<core::State>("ledger-state", LedgerFormat());
}

TEST(Golden, WireEncodings) {
  const unsigned version = wire::SpokenVersions().clients.newest;
  ExpectUnchanged<wire::ControlMessage>("control-message", version);
  ExpectUnchanged<wire::Reply>("control-reply", version);
  ExpectUnchanged<wire::DataRequest>("data-request", version);
  ExpectUnchanged<wire::DataReply>("data-reply", version);
}

// Examples cannot tell two fields of one type apart. What a real snapshot means can.
TEST(Golden, SnapshotKeepsItsMeaning) {
  Rig rig;
  rig.Apply("sst", core::SetWriter{1, Token{5}, SessionId{6}, {}, "compute1"});
  for (const Step step : {6, 7, 8}) {
    rig.Apply("sst", DeclareOf(step, StepOf(300, 2)));
    rig.Apply("sst", rig.Store("sst", {step, 0, 0, 100}));
    if (step < 8) rig.Apply("sst", rig.Store("sst", {step, 1, 100, 300}));
  }
  rig.Apply("sst", core::Release{6, {"analysis", 0}});
  rig.Apply("sst", core::Pin{7, {"analysis", 0}, Token{8}, 0, SessionId{9}});

  const Lines golden = Golden("snapshot", LedgerFormat(), {Hex(rig.ledger().Snapshot())});
  core::Ledger restored;
  ASSERT_TRUE(Must(restored.Restore(FromHex(golden.at(0)))));
  EXPECT_EQ(Hex(restored.Snapshot()), golden[0]);
  EXPECT_EQ(Hex(Encode(core::StatusOf(restored.state()))),
            Hex(Encode(core::StatusOf(rig.state()))));

  // It carries on from the middle of step 8.
  const core::Batch rest{Rig::kOrigin, 1, {rig.About("sst", rig.Store("sst", {8, 1, 100, 300}))}};
  restored.ApplyEntry(core::EntryOf({Encode(rest)}), Rig::kOrigin);
  const ClusterStatus status = core::StatusOf(restored.state());
  ASSERT_EQ(status.buffers.size(), 2);
  EXPECT_EQ(status.buffers[0].state, BufferState::kReading);
  EXPECT_EQ(status.buffers[1].state, BufferState::kReady);
  EXPECT_EQ(status.buffers[1].written_bytes, 300);
}

}  // namespace
}  // namespace sluice::test

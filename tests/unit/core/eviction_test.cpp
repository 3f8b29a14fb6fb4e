// The rule: a buffer that is being filled or read is never evicted.
#include <gtest/gtest.h>

#include <algorithm>

#include "unit/core/churn.h"

namespace sluice::test {
namespace {

struct Tally {
  int ready = 0;       // Evictions of ready buffers,
  int incomplete = 0;  // and of incomplete ones.
  int spared = 0;      // Entries after which a buffer in use stayed, though on flash and wanted.
  int lapsed_pins = 0;
};

// Knows who is reading from the commands and their outcomes, without asking the ledger's pins.
class Watcher {
 public:
  Watcher(Rig& rig, Tally& tally) : rig_(rig), tally_(tally) {}

  void operator()(const std::vector<core::Command>& commands, ByteView /*entry*/,
                  const core::Applied& applied) {
    for (std::size_t index = 0; index < commands.size(); ++index) {
      if (!applied.answered[0].outcomes[index].error) Follow(commands[index]);
    }
    for (const auto& [generation, buffer] : rig_.state().buffers) Judge(buffer);
  }

 private:
  struct Reader {
    std::string stream;
    core::Pin pin;
  };

  void Follow(const core::Command& command) {
    if (const auto* upkeep = std::get_if<core::BufferCommand>(&command)) {
      tally_.lapsed_pins += std::holds_alternative<core::EndPins>(upkeep->action) ? 1 : 0;
    }
    const auto* about = std::get_if<core::StreamCommand>(&command);
    if (about == nullptr) return;
    if (const auto* pin = std::get_if<core::Pin>(&about->action)) {
      readers_.push_back({about->stream, *pin});
    }
    std::erase_if(readers_, [&](const Reader& reader) {
      return reader.stream == about->stream && MayEnd(about->action, reader.pin);
    });
  }

  static bool MayEnd(const core::StreamCommand::Action& action, const core::Pin& pin) {
    if (const auto* unpin = std::get_if<core::Unpin>(&action)) return unpin->pin.token == pin.token;
    if (const auto* release = std::get_if<core::Release>(&action)) return release->step == pin.step;
    if (const auto* rewind = std::get_if<core::Rewind>(&action)) return rewind->first <= pin.step;
    return std::holds_alternative<core::Retire>(action);
  }

  [[nodiscard]] bool InUse(const core::Buffer& buffer) const {
    if (!buffer.complete()) return !buffer.expired;
    return std::ranges::any_of(readers_, [&](const Reader& reader) {
      return reader.stream == buffer.stream && reader.pin.step == buffer.step &&
             std::ranges::count(rig_.clients.sessions, reader.pin.session) > 0;
    });
  }

  void Judge(const core::Buffer& buffer) {
    core::Share sum;
    for (const auto& [node, share] : buffer.shares) {
      EXPECT_LE(share.evicted, share.spilled) << "memory was given up before flash had the bytes";
      sum.spilled += share.spilled;
      sum.evicted += share.evicted;
    }
    if (sum.evicted > std::exchange(evicted_[buffer.generation], sum.evicted)) {
      EXPECT_FALSE(InUse(buffer)) << buffer.Name() << " at entry " << rig_.state().index;
      ++(buffer.complete() ? tally_.ready : tally_.incomplete);
    } else if (sum.spilled > sum.evicted && InUse(buffer) && !rig_.state().waiting.empty()) {
      ++tally_.spared;
    }
  }

  Rig& rig_;
  Tally& tally_;
  std::vector<Reader> readers_;
  std::map<Generation, std::uint64_t> evicted_;
};

TEST(Eviction, NeverTakesABufferThatIsBeingFilledOrRead) {
  Tally tally;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(seed);
    churn.rig().on_applied = Watcher(churn.rig(), tally);
    churn.Run(500);
  }
  // The races did happen.
  EXPECT_GT(tally.ready, 100);
  EXPECT_GT(tally.incomplete, 100);
  EXPECT_GT(tally.spared, 100);
  EXPECT_GT(tally.lapsed_pins, 100);
}

TEST(Eviction, ThatANodeAsksForTakesOnlyItsOwnSpilledShareOfAStepThatNobodyReads) {
  Rig rig({.flash_bytes = 64 * kMiB});
  rig.Apply("sst", DeclareOf(0, StepOf(kMiB)));
  const core::Commit commit = rig.Store("sst", {0, 0, 0, kMiB});
  rig.Apply("sst", commit);
  const core::Buffer& buffer = *rig.Find("sst", 0);
  const NodeId full = commit.placement.value().nodes[0];
  const NodeId other = commit.placement.value().nodes[1];
  const std::uint64_t share = buffer.ShareOf(full).bytes;
  const auto evicted_by = [&](Receipt asker) {
    rig.Apply(core::BufferCommand{buffer.generation, core::Evict{asker}});
    return buffer.ShareOf(full).evicted;
  };

  EXPECT_EQ(evicted_by(rig.ReceiptOf(full)), 0) << "it is not on flash";
  for (const NodeId node : {full, other}) {
    const core::Spilled spilled{rig.ReceiptOf(node), buffer.ShareOf(node).bytes};
    rig.Apply(core::BufferCommand{buffer.generation, spilled});
  }
  EXPECT_EQ(evicted_by({full, Incarnation{}}), 0) << "another process asked";
  const core::Pin pin{0, {"analysis", 0}, Token{1}, 0, SessionId{1}, rig.state().index};
  rig.Apply("sst", pin);
  EXPECT_EQ(evicted_by(rig.ReceiptOf(full)), 0) << "it is being read";
  rig.Apply("sst", core::Unpin{pin});
  EXPECT_EQ(evicted_by(rig.ReceiptOf(full)), share);
  EXPECT_EQ(buffer.ShareOf(other).evicted, 0);
}

}  // namespace
}  // namespace sluice::test

#include "core/sums.h"

#include <fmt/format.h>

#include <ranges>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "core/records/metadata.h"

namespace sluice::core {
namespace {

class Recount {
 public:
  explicit Recount(const State& state) : state_(state) {
    CountMetadata();
    CountSteps();
    CountShares();
    CountStreams();
  }

  [[nodiscard]] const std::string& wrong() const { return wrong_; }

 private:
  void Expect(bool agrees, std::string_view name) {
    if (!agrees) wrong_ += fmt::format("{} is wrong. ", name);
  }

  void Compare(std::string_view name, std::uint64_t kept, std::uint64_t counted) {
    if (kept != counted) wrong_ += fmt::format("{} is {}, not {}. ", name, kept, counted);
  }

  void CountMetadata() {
    std::uint64_t all = Excess(MetadataOf(state_.dormant), state_.dormant_loan_bytes) +
                        state_.stream_metadata_bytes;
    std::uint64_t settled = 0;
    std::uint64_t pages = 0;
    for (const auto* steps : {&state_.steps, &state_.remembered}) {
      for (const StagedStep& staged : std::views::values(*steps)) {
        all += staged.metadata.own + staged.metadata.puts;
        settled += staged.metadata.settled;
      }
    }
    const auto count_pool = [&](const auto& pool) {
      for (const auto& [key, pooled] : pool) {
        all += pooled.metadata_bytes;
        if (pooled.settled_references > 0) settled += pooled.metadata_bytes;
      }
    };
    count_pool(state_.declarations);
    count_pool(state_.box_lists);
    count_pool(state_.tilings);
    for (const CatalogRecord& record : std::views::values(state_.catalogs.records)) {
      all += record.metadata_bytes;
      settled += record.settled_metadata;
      pages += record.page_bytes;
    }
    Compare("metadata_bytes", state_.metadata_bytes, all - state_.backlog_loan_bytes);
    Compare("settled_metadata", state_.settled_metadata, settled);
    Compare("page_bytes", state_.page_bytes, pages);
    Expect(state_.backlog_loan_bytes <= settled, "backlog_loan_bytes");
  }

  void CountSteps() {
    std::uint64_t promised_bytes = 0;
    std::uint64_t promised_metadata = 0;
    std::uint64_t index_bytes = 0;
    std::set<Generation> short_of_metadata;
    for (const auto& [generation, staged] : state_.steps) {
      promised_bytes += staged.room.promised_bytes;
      promised_metadata += staged.metadata.promised;
      index_bytes += staged.metadata.index;
      if (staged.metadata.short_of) short_of_metadata.insert(generation);
      const OwedSteps& owed = state_.streams.at(staged.stream).steps.owed.value;
      for (std::size_t group = 0; group < staged.holders.groups.size(); ++group) {
        const bool is_listed = owed.FirstFrom(staged.GroupName(group), staged.step) == staged.step;
        Expect(is_listed || staged.holders.groups[group].released.full(), "owed");
      }
    }
    Compare("promised_bytes", state_.promised_bytes, promised_bytes);
    Compare("promised_metadata", state_.promised_metadata, promised_metadata);
    Compare("index_bytes", state_.index_bytes, index_bytes);
    Expect(state_.short_of_metadata == short_of_metadata, "short_of_metadata");
  }

  void CountShares() {
    struct Held {
      std::uint64_t stored = 0;
      std::uint64_t resident = 0;
      std::uint64_t for_flash = 0;
    };
    std::vector<Held> by_node(state_.nodes.size());
    for (const StagedStep& staged : std::views::values(state_.steps)) {
      for (const auto& [node, share] : staged.storage.shares) {
        Expect(share.evicted <= share.spilled && share.spilled <= share.bytes, "A share");
        Held& held = by_node.at(node);
        held.stored += share.bytes;
        held.resident += share.resident();
        if (staged.flash.sent()) held.for_flash += share.bytes;
      }
    }
    for (std::size_t id = 0; id < by_node.size(); ++id) {
      const Node& node = state_.nodes[id];
      Compare("A node's stored_bytes", node.stored_bytes, by_node[id].stored);
      Compare("A node's resident_bytes", node.resident_bytes, by_node[id].resident);
      Compare("A node's flash_bytes_due", node.flash_bytes_due.value, by_node[id].for_flash);
    }
  }

  void CountStreams() {
    std::uint64_t metadata_bytes = 0;
    std::uint64_t live = 0;
    std::uint64_t remembered = 0;
    std::uint64_t finished = 0;
    std::uint64_t unknown_sizes = 0;
    Load windows;
    std::set<Generation> line;
    for (const auto& [name, stream] : state_.streams) {
      metadata_bytes += stream.metadata_bytes;
      live += stream.steps.live.size();
      remembered += stream.steps.remembered.size();
      windows.bytes += stream.room.counted->bytes;
      windows.puts += stream.room.counted->puts;
      if (stream.room.counted_as_unknown.value) ++unknown_sizes;
      if (stream.room.in_line.value) line.insert(*stream.room.in_line.value);
      if (stream.dormancy.finished_at == 0) continue;
      ++finished;
      Expect(state_.finished_streams.contains({stream.dormancy.finished_at, name}),
             "finished_streams");
    }
    Compare("stream_metadata_bytes", state_.stream_metadata_bytes, metadata_bytes);
    Compare("The number of live steps", state_.steps.size(), live);
    Compare("The number of remembered steps", state_.remembered.size(), remembered);
    Compare("The number of finished streams", state_.finished_streams.size(), finished);
    Compare("unknown_sizes", state_.unknown_sizes.value, unknown_sizes);
    Expect(state_.windows.value == windows, "windows");
    Expect(state_.line.value == line, "line");
  }

  const State& state_;
  std::string wrong_;
};

}  // namespace

std::string WrongSums(const State& state) { return Recount(state).wrong(); }

}  // namespace sluice::core

#include "core/catalogs/contents.h"

#include <algorithm>
#include <ranges>

#include "core/budget/pools.h"
#include "core/budget/reckoning.h"
#include "core/cluster/domains.h"
#include "protocol/declaration.h"

namespace sluice::core {

// A lost page is made again by encoding its catalog anew, so the bytes must stay those that the
// release which cut it wrote. No struct in a catalog can gain a field without a new format.
constexpr std::byte kCatalogFormat{4};
// The same, and then its Batches. Only a step that has any is written so.
constexpr std::byte kBatchedCatalogFormat{5};

// The stored format. It has a name outside this file only because the codec needs one.
// The format's number and the declaration come before it.
struct EncodedCatalog {
  std::vector<Put> puts;  // Each one's slot is its own place, which is its outline's too.
  Placements placements;
  std::vector<Bytes> outlines{};
  std::map<Digest, Bytes> box_lists{};
};

namespace {

Declaration WithoutAttributes(Declaration declaration) {
  declaration.attributes = std::vector<Attribute>();
  for (ArraySpec& array : declaration.arrays) array.attributes = std::vector<Attribute>();
  return declaration;
}

// An array's later fields stay in the ledger, with the bare declaration.
void VisitCatalogFields(auto& declaration, const auto& visit_arrays, const auto& visit) {
  constexpr std::size_t kArrayFields = 10;
  boost::pfr::for_each_field(declaration, [&]<class Field>(Field& field) {
    if constexpr (std::is_same_v<std::remove_const_t<Field>, std::vector<ArraySpec>>) {
      visit_arrays(field);
      for (auto& array : field) {
        boost::pfr::for_each_field(array, [&](auto& part, std::size_t place) {
          if (place < kArrayFields) visit(part);
        });
      }
    } else {
      visit(field);
    }
  });
}

Bytes EncodeHead(const Declaration& declaration) {
  Bytes head{kCatalogFormat};
  codec::Writer out(head);
  VisitCatalogFields(
      declaration, [&](const auto& arrays) { out.Write(arrays.size()); },
      [&](const auto& field) { out.Write(field); });
  return head;
}

Declaration ReadHead(codec::Reader& in, const Declaration& bare) {
  const auto format = in.Next<std::byte>();
  in.Expect(format == kCatalogFormat || format == kBatchedCatalogFormat);
  Declaration declaration = bare;
  VisitCatalogFields(
      declaration, [&](const auto& arrays) { in.Expect(in.Length() == arrays.size()); },
      [&]<class Field>(Field& field) { field = in.Next<Field>(); });
  return declaration;
}

}  // namespace

Bytes EncodeCatalog(const StagedStep& staged) {
  EncodedCatalog catalog{.puts = staged.contents.puts, .placements = staged.contents.placements};
  const bool may_use_lists = !catalog.puts.empty() && !staged.tiles().Lists().empty();
  catalog.outlines.reserve(catalog.puts.size());
  for (Put& put : catalog.puts) {
    const Tiling::Slot slot = std::exchange(put.slot, catalog.outlines.size());
    const ByteView outline = staged.tiles().OutlineAt(slot);
    catalog.outlines.emplace_back(outline.begin(), outline.end());
    if (!may_use_lists) continue;
    for (const Boxes boxes = staged.tiles().BoxesAt(slot);
         const Cutting& cutting : boxes.cuttings) {
      if (cutting.part.list)
        catalog.box_lists.try_emplace(*cutting.part.list, cutting.list->packed);
    }
  }
  Bytes encoded = EncodeHead(staged.declaration());
  codec::Writer(encoded).Write(catalog);
  if (!staged.contents.batches.empty()) {
    encoded.front() = kBatchedCatalogFormat;
    codec::Writer(encoded).Write(staged.contents.batches);
  }
  return encoded;
}

bool SummariseMore(const Overview& state, const StagedStep& staged, PlacementSummary& summary) {
  constexpr std::uint64_t kFragmentsAnEntry = 1U << 18U;
  if (summary.map_version != state.map_version)
    summary = {.parts = {},
               .map_version = state.map_version,
               .racks_changed_at = state.racks_changed_at,
               .company = Company::kApart};
  const auto site_of = [&](NodeId node) { return SiteOf(state, state.nodes[node]); };
  std::vector<PlacementSummary::Part> parts(state.nodes.size());
  for (const auto& [node, part] : summary.parts) parts[node] = part;
  for (std::uint64_t seen = 0;
       seen < kFragmentsAnEntry && summary.puts < staged.contents.placements.size();) {
    const PlacementView placement = staged.contents.placements[summary.puts++];
    seen += placement.nodes.size();
    const bool in_place = SurelyInPlace(state, placement);
    for (std::uint32_t fragment = 0; fragment < placement.nodes.size();) {
      const Stripe stripe = placement.StripeAt(fragment / placement.striping.width());
      const std::uint8_t width = WidthOf(stripe);
      if (std::uint8_t& least = summary.narrowest_crowded;
          !in_place && CrowdsARack(state, stripe)) {
        least = least == 0 ? width : std::min(least, width);
      }
      for (std::size_t column = 0; column < stripe.size(); ++column, ++fragment) {
        if (stripe[column] == kNoNode) continue;
        summary.any_misplaced |= !in_place && Misplaced(state, stripe, column);
        if (!in_place && summary.company) {
          summary.company =
              std::max(*summary.company, CompanyAt(site_of(stripe[column]), {stripe.data(), column},
                                                   state.policy.parity, site_of));
        }
        PlacementSummary::Part& part = parts[stripe[column]];
        part.fragments += FragmentMark(placement.put, fragment);
        part.widest = std::max(part.widest, width);
      }
    }
  }
  for (std::size_t node = 0; node < parts.size(); ++node) {
    parts[node].domain = state.nodes[node].domain;
    if (parts[node].widest > 0) summary.parts[node] = parts[node];
  }
  summary.parts.shrink_to_fit();
  return summary.puts == staged.contents.placements.size();
}

void DropCatalog(State& state, StagedStep& staged) {
  CatalogPlace& place = staged.catalog;
  LeaveTilingForLong(state, staged);
  Declaration bare = WithoutAttributes(staged.declaration());
  place.bare = DigestOfDeclaration(bare);
  ReplaceDeclaration(state, staged, place.bare, std::move(bare));

  place.stage = CatalogStage::kAway;
  place.puts = std::exchange(staged.contents.placements, {}).size();
  staged.contents.puts = std::vector<Put>();
  staged.contents.batches = {};
  staged.contents.fixed_parts.reset();
  staged.lookups->by_slot = {};
  staged.sealed.ShrinkIfFull();
  place.puts_metadata = staged.metadata.puts - staged.metadata.index;
  staged.metadata.puts -= place.puts_metadata;
  state.metadata_bytes -= place.puts_metadata;
  state.streams.at(staged.stream).steps.with_catalogs->erase(staged.step);
  ReckonStep(state, staged);
}

void RestoreCatalog(State& state, StagedStep& staged, ByteView encoded) {
  codec::Reader in(encoded);
  Declaration declaration = ReadHead(in, staged.declaration());
  auto catalog = in.Next<EncodedCatalog>();
  if (encoded.front() == kBatchedCatalogFormat) in.Read(staged.contents.batches);
  Check(in.ok() && in.Finished(), "the ledger itself encoded the catalog");
  ReplaceDeclaration(state, staged, staged.declared, std::move(declaration));

  const CatalogPlace place = std::exchange(staged.catalog, {.returned_at = state.index});
  staged.contents.placements = std::move(catalog.placements);
  staged.contents.placements.RebuildLookups();
  Check(staged.put_count() == place.puts, "a catalog returns with all its puts");
  ReturnToTiling(state, staged, std::move(catalog.puts), catalog.outlines, catalog.box_lists);
  staged.metadata.puts += place.puts_metadata;
  state.metadata_bytes += place.puts_metadata;
  state.streams.at(staged.stream).steps.with_catalogs->insert(staged.step);
  ReckonStep(state, staged);
}

}  // namespace sluice::core

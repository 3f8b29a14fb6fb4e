#include "scenarios/catalog_nodes.h"

#include "core/catalogs/contents.h"
#include "core/catalogs/edition.h"

namespace sluice::test {

std::vector<core::Command> CatalogNodes::Commands() {
  std::vector<core::Command> commands = policy_.Review(now_ += 200ms);
  for (const auto& [generation, record] : state_.catalogs.records) {
    if (!record.edition) continue;
    const core::Edition& edition = *record.edition;
    const core::StagedStep& staged = *state_.FindStep(generation);
    Bytes& whole = written_[{generation, edition.cut_at}];
    if (whole.empty()) whole = core::EncodeCatalog(staged);
    for (const NodeId node : core::HoldersOffDisk(edition)) {
      const core::ReportPages report{rig_.ReceiptOf(node), edition.cut_at, edition.checksum,
                                     core::PagesOnNode::kHeld};
      commands.emplace_back(core::StepCommand{generation, report});
    }
    if (staged.catalog.stage != core::CatalogStage::kReturning) continue;
    for (std::uint32_t page = 0; page < edition.pages.size(); ++page) {
      const auto bytes = ByteView(whole).subspan(edition.OffsetOf(page), edition.LengthOf(page));
      commands.emplace_back(
          core::StepCommand{generation, core::ReturnPage{page, {bytes.begin(), bytes.end()}}});
    }
  }
  return commands;
}

void CatalogNodes::Settle(int rounds) {
  for (int round = 0; round < rounds; ++round) {
    if (auto commands = Commands(); !commands.empty()) rig_.Apply(std::move(commands));
  }
}

}  // namespace sluice::test

// The rig, with nodes that refuse what does not fit, repair, keep catalogs, and come and go.
#pragma once

#include "room_search/plan.h"
#include "scenarios/catalog_nodes.h"

namespace sluice::test::room {

class Site {
 public:
  explicit Site(const RigOptions& options) : rig(options) {}

  // Where a put goes that packs by that factor, unless the nodes are too full.
  [[nodiscard]] std::optional<Placement> Place(std::uint64_t bytes, std::uint32_t packs_by,
                                               bool finely);
  // A round of the nodes' own work. Whether it has moved a fragment.
  bool Work();
  void Suffer(Fault fault);

  // Whether the call may go on. Any error but a delay is a failure.
  bool Passes(const std::optional<Error>& error);
  void Fail(const std::string& why) {
    if (failure.empty()) failure = why;
  }

  Rig rig;
  std::string failure;  // The first.
  // By stream: the steps that its ranks are waiting to put, and why.
  std::map<std::string, std::map<Step, std::string>> held;

 private:
  [[nodiscard]] std::optional<Placement> Deal(const Striping& striping, std::uint32_t packs_by);
  bool Repair(const core::StagedStep& staged);

  CatalogNodes catalogs_{rig};
  std::uint64_t last_put_ = 0;
};

}  // namespace sluice::test::room

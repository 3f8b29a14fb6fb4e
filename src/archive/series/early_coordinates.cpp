#include "archive/series/early_coordinates.h"

#include <ranges>

#include "archive/series/catalog.h"
#include "base/text.h"
#include "dataset/roles.h"
#include "protocol/declaration.h"

namespace sluice::archive {

EarlyCoordinates::EarlyCoordinates(const std::filesystem::path& archive, const Recipe& recipe,
                                   const Client& client, const Options& options)
    : folder_(OwnFolder(archive) / "coordinates"),
      recipe_(recipe),
      client_(client),
      options_(options) {}

void EarlyCoordinates::Note(const LiveStep& step, const Declaration& declaration) {
  if (!recipe_.takes_coordinates) return;
  for (const ArraySpec& array : declaration.arrays) {
    if (!dataset::IsTime(array)) noted_.insert_or_assign(array.name, std::pair(step, array));
  }
}

Status EarlyCoordinates::SaveFor(const Declaration& declaration) {
  for (const ArraySpec& array : declaration.arrays) noted_.erase(array.name);
  if (noted_.empty()) return {};
  Declaration all = declaration;
  for (const auto& [step, array] : std::views::values(noted_)) all.arrays.push_back(array);
  std::set<LiveStep> wanted;
  for (const std::string& name : dataset::CoordinatesOf(recipe_.arrays, all)) {
    if (const auto found = noted_.find(name); found != noted_.end()) {
      wanted.insert(found->second.first);
    }
  }
  for (const LiveStep& step : wanted) {
    if (Status kept = Shelf(folder_, client_, options_).Keep(step); !kept) return kept;
    options_.tell(fmt::format("Saved {} in {}, since it has coordinates that later steps lack",
                              core::NameOf(step.stream, step.step),
                              Quoted(FolderOf(folder_, step.stream, step.step).native())));
    std::erase_if(noted_, [&](const auto& each) { return each.second.first.step == step.step; });
  }
  return {};
}

}  // namespace sluice::archive

#include "archive/series/shelf.h"

#include "archive/files.h"
#include "archive/series/catalog.h"
#include "base/text.h"
#include "launch/data_folder.h"

namespace sluice::archive {

Shelf::Shelf(const std::filesystem::path& archive, const Recipe& recipe, const Client& client,
             const Options& options)
    : folder_(OwnFolder(archive) /
              fmt::format("before-{}-{:016x}", recipe.every, DigestOf(Encode(recipe.stream)).low)),
      client_(client),
      options_(options),
      alone_(options) {
  alone_.part = {};
  alone_.tell = [](const std::string& /*line*/) {};
}

Status Shelf::Keep(const LiveStep& step) {
  if (!context_) {
    Status made =
        launch::CreateFolders(folder_).and_then([&] { return SyncFolder(folder_.parent_path()); });
    if (!made) return made;
    context_.emplace(folder_, alone_, client_);
    options_.tell(
        fmt::format("The cluster is short of room, and --every has not matched yet. Until it has, "
                    "the steps before are saved in {}. If it is right, --trust-filters spares that",
                    Quoted(folder_.native())));
  }
  return StepExport(*context_, step).Lead();
}

Status Shelf::Clear() {
  if (is_clear_) return {};
  context_.reset();
  return Remove(folder_).map([&] { is_clear_ = true; });
}

}  // namespace sluice::archive

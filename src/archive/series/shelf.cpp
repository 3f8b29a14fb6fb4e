#include "archive/series/shelf.h"

#include "archive/files.h"
#include "dataset/roles.h"
#include "launch/data_folder.h"

namespace sluice::archive {

Shelf::Shelf(std::filesystem::path folder, const Client& client, Options options,
             std::set<std::string> arrays)
    : folder_(std::move(folder)),
      client_(client),
      arrays_(std::move(arrays)),
      alone_(std::move(options)) {
  alone_.part = {};
  alone_.tell = [](const std::string& /*line*/) {};
}

Status Shelf::Keep(const LiveStep& step) {
  dataset::ArrayNames arrays = arrays_;
  if (!arrays.empty()) {
    const Result<OpenStep> opened = Observe(client_, step, alone_.patience);
    if (!opened) return Fail(opened.error());
    arrays.merge(dataset::CoordinatesOf(arrays_, opened->declaration()));
  }
  if (!context_ || context_->arrays != arrays) {
    Status made =
        launch::CreateFolders(folder_).and_then([&] { return SyncFolder(folder_.parent_path()); });
    if (!made) return made;
    context_.emplace(folder_, alone_, client_, arrays);
  }
  return StepExport(*context_, step).Lead();
}

Status Shelf::Clear() {
  if (is_clear_) return {};
  context_.reset();
  return Remove(folder_).map([&] { is_clear_ = true; });
}

}  // namespace sluice::archive

#include "launch/landmark_note.h"

#include "wire/settings_file.h"

namespace sluice::launch {

core::Landmark ReadLandmark(const std::filesystem::path& founded_file,
                            const std::string& cluster_id) {
  const auto interpret = [&](const nlohmann::json& note) -> Result<core::Landmark> {
    if (note.at("cluster_id") != cluster_id || !note.contains("on_disk")) return {};
    const auto index = note.at("on_disk").get<LogIndex>();
    return core::Landmark{
        .reign = note.at("reign").get<std::uint64_t>(), .index = index, .on_disk = index};
  };
  return wire::ReadJson(founded_file, interpret, wire::Trust::kOwn).value_or(core::Landmark());
}

void NoteLandmark(const std::filesystem::path& founded_file, FoundingId founding,
                  const core::Landmark& landmark) {
  const auto rewrite = [&](nlohmann::json note) -> Status {
    if (note.at("founding") != founding) return {};
    note["reign"] = landmark.reign;
    note["on_disk"] = landmark.index;
    return wire::WriteJson(founded_file, note);
  };
  std::ignore = wire::ReadJson(founded_file, rewrite, wire::Trust::kOwn);
}

}  // namespace sluice::launch

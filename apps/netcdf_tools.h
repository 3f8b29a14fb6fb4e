// Runs programs with the netCDF layer, and hands them streams and archives as files.
#pragma once

#include <map>
#include <set>

#include "command.h"
#include "settings/launch.h"
#include "settings/views.h"

namespace sluice::cli {

// A launch's folder, which it removes.
class LayerSession {
 public:
  [[nodiscard]] static Result<std::unique_ptr<LayerSession>> Begin(
      const netcdf::Settings& settings);
  // For programs that write nothing to Sluice.
  [[nodiscard]] static Result<std::unique_ptr<LayerSession>> ToRead(const std::string& cluster_file,
                                                                    Timeout patience);
  LayerSession(const LayerSession&) = delete;
  LayerSession& operator=(const LayerSession&) = delete;
  ~LayerSession();

  [[nodiscard]] const netcdf::LaunchFolder& folder() const { return folder_; }
  // Lets the launches that began elsewhere find this one, by a link.
  void AppearIn(const std::filesystem::path& own_folder);
  // What a program needs in its environment.
  [[nodiscard]] std::map<std::string, std::string> Variables() const;
  // Gives the path of a file that stands for those rows. Each needs a `number` of its own.
  [[nodiscard]] Result<std::string> Show(const dataset::Sources& sources,
                                         const netcdf::Connect& connect, std::size_t number);
  // Gives a worker's command that one step as a file, and removes the last such file.
  [[nodiscard]] Status HandOver(const Client& client, const std::string& stream, Step step,
                                std::vector<std::string>& command,
                                std::map<std::string, std::string>& variables);
  // Fails unless the layer has served those files. `program` has exited with 0.
  [[nodiscard]] Status CheckWereRead(const std::string& program) const;

 private:
  LayerSession(std::filesystem::path folder, std::string preloads, Timeout patience)
      : folder_(std::move(folder)), preloads_(std::move(preloads)), patience_(patience) {}

  netcdf::LaunchFolder folder_;
  io::Descriptor running_;
  std::set<std::filesystem::path> links_;
  std::string preloads_;
  Timeout patience_;
  std::size_t handed_over_ = 0;
  std::vector<std::pair<std::string, netcdf::Receipt>> shown_;  // With what each stands for.
};

// Two hidden commands. Through one such programs, and xarray, learn what an old archive shows. The
// other runs in a launch, and sends the records in netcdf::HeldFolder.
void AddLayerCommands(const CommandGroup& group);
inline constexpr const char* kDeliverHeldCommand = "deliver-held-records";
inline constexpr const char* kAfterSuccessFlag = "--after-success";

}  // namespace sluice::cli

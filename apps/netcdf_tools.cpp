#include "netcdf_tools.h"

#include <dlfcn.h>

#include <boost/algorithm/string/replace.hpp>

#include "archive/series/onlooker.h"
#include "dataset/archived_rows.h"
#include "entry.h"
#include "launch/process.h"

namespace sluice::cli {
namespace {

namespace fs = std::filesystem;

Result<fs::path> PreloadedLibrary() {
  const fs::path prefix = launch::ThisProgram().parent_path().parent_path();
  for (const char* const folder : {SLUICE_LIBDIR, "lib"}) {
    fs::path library = prefix / folder / "libsluice_netcdf.so";
    if (std::error_code error; fs::exists(library, error)) return library;
  }
  return Fail(Code::kSystem,
              "this Sluice was built without netCDF's headers, so it lacks the layer");
}

Result<std::string> Preloads() {
  return PreloadedLibrary().and_then([](const fs::path& layer) -> Result<std::string> {
    if (layer.native().find_first_of(" :") != std::string::npos) {
      return Fail(Code::kSystem, "{} cannot be preloaded, since its path has a space or a colon",
                  Quoted(layer.native()));
    }
    const char* const others = std::getenv("LD_PRELOAD");  // NOLINT(concurrency-mt-unsafe)
    return others != nullptr ? fmt::format("{}:{}", others, layer.native()) : layer.native();
  });
}

class DeliverHeld {
 public:
  void Define(CLI::App& app) { app.group("")->add_flag(kAfterSuccessFlag, has_succeeded_); }

  [[nodiscard]] Status Run() const {
    return PreloadedLibrary().and_then([&](const fs::path& library) -> Status {
      const fs::path path = library.parent_path() / "sluice/netcdf_layer.so";
      void* const layer = ::dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
      void* const entry = layer != nullptr ? ::dlsym(layer, "sluice_netcdf_deliver") : nullptr;
      if (entry == nullptr) return Fail(Code::kSystem, "cannot load {}", Quoted(path.native()));
      if (reinterpret_cast<sluice_netcdf_delivery*>(entry)(has_succeeded_)) return {};
      return Fail(Code::kSystem, "not every record that was held on disk has been sent");
    });
  }

 private:
  bool has_succeeded_ = false;
};

class Describe {
 public:
  void Define(CLI::App& app) { app.group("")->add_option("HEX", folder_)->required(); }

  Status Run() {
    const Bytes path = dataset::BytesFrom(folder_);
    return archive::DescribeOldArchive(
               std::string(reinterpret_cast<const char*>(path.data()), path.size()))
        .map([](const dataset::Shown& shown) { fmt::print("{}\n", shown.ToJson().dump()); });
  }

 private:
  std::string folder_;
};

}  // namespace

void AddLayerCommands(const CommandGroup& group) {
  group.Add<DeliverHeld>(kDeliverHeldCommand, "Send the records that dead models were holding");
  group.Add<Describe>(dataset::kDescribeCommand,
                      "Print what an archive of an earlier release shows");
}

Result<std::unique_ptr<LayerSession>> LayerSession::Begin(const netcdf::Settings& settings) {
  const Result<std::string> preloads = Preloads();
  if (!preloads) return Fail(preloads.error());
  std::unique_ptr<LayerSession> session;
  const auto begin_in = [&](const fs::path& parent) {
    session.reset(
        new LayerSession(parent / ("launch-" + settings.launch), *preloads, settings.patience));
    return session->folder_.Create(settings).map(
        [&](io::Descriptor running) { session->running_ = std::move(running); });
  };
  // Another launch may take the folder, or remove it as it ends, between any two of these calls.
  constexpr int kTries = 10;
  Status begun;
  for (int tries = 0; tries == 0 || (!begun && tries < kTries); ++tries) {
    const fs::path own = netcdf::OwnFolderIn(settings.folder);
    session.reset();
    begun = netcdf::MakeOwnFolder(own).and_then([&] { return begin_in(own); });
  }
  // Those who only read may be in somebody else's folder.
  if (std::error_code error; !begun && settings.rules.empty())
    begun = begin_in(fs::absolute(fs::temp_directory_path(error), error));
  return begun.map([&] { return std::move(session); });
}

Result<std::unique_ptr<LayerSession>> LayerSession::ToRead(const std::string& cluster_file,
                                                           Timeout patience) {
  return Begin({.launch = DrawRunName(),
                .run = "",
                .folder = fs::current_path(),
                .cluster_file = fs::absolute(cluster_file),
                .patience = patience});
}

Status LayerSession::HandOver(const Client& client, const std::string& stream, Step step,
                              std::vector<std::string>& command,
                              std::map<std::string, std::string>& variables) {
  // What an earlier command has left running must not find this step at its own path.
  std::error_code ignored;
  fs::remove_all(folder_.path() / std::to_string(handed_over_), ignored);
  shown_.clear();
  const Result<std::string> file = Show(
      {stream, "", step, step}, [&] { return client; }, ++handed_over_);
  if (!file) return Fail(Code::kSystem, "it cannot be shown as a file: {}", file.error().message);
  for (std::string& word : command) {
    boost::replace_all(word, "{step}", std::to_string(step));
    boost::replace_all(word, "{file}", *file);
  }
  variables.merge(Variables());
  variables["SLUICE_FILE"] = *file;
  return {};
}

void LayerSession::AppearIn(const fs::path& own_folder) {
  const fs::path link = own_folder / folder_.path().filename();
  std::error_code shows_nothing;
  if (link != folder_.path() && links_.insert(link).second)
    fs::create_directory_symlink(folder_.path(), link, shows_nothing);
}

LayerSession::~LayerSession() {
  running_ = {};  // NFS would keep its folder.
  std::error_code ignored;
  for (const fs::path& link : links_) fs::remove(link, ignored);
  fs::remove_all(folder_.path(), ignored);
  const fs::path parent = folder_.path().parent_path();
  if (netcdf::IsNamedAsOwnFolder(parent)) fs::remove(parent, ignored);  // If it is empty.
}

std::map<std::string, std::string> LayerSession::Variables() const {
  std::map<std::string, std::string> variables{{"LD_PRELOAD", preloads_}};
  for (const char* const name : netcdf::kLaunchVariables) variables[name] = folder_.path();
  return variables;
}

Result<std::string> LayerSession::Show(const dataset::Sources& sources,
                                       const netcdf::Connect& connect, std::size_t number) {
  constexpr std::size_t kLongestStem = 64;
  // Tools show a file's name, and NCO takes some signs in it for those of another host's.
  const fs::path named = sources.stream.empty() ? sources.archive : sources.stream;
  std::string stem = (named.has_filename() ? named : named.parent_path()).stem();
  stem.resize(std::min(stem.size(), kLongestStem));
  std::ranges::replace_if(
      stem, [](unsigned char letter) { return std::isalnum(letter) == 0 && letter != '-'; }, '_');
  const fs::path path = folder_.path() / std::to_string(number) / (stem + ".nc");
  return netcdf::OpenNamed(sources, connect, patience_)
      .and_then([&](const dataset::Dataset& rows) {
        return netcdf::WriteView(path, rows, !sources.stream.empty());
      })
      .map([&](const netcdf::Receipt& receipt) {
        shown_.emplace_back(named, receipt);
        return path.native();
      });
}

Status LayerSession::CheckWereRead(const std::string& program) const {
  using State = netcdf::Receipt::State;
  for (const auto& [name, receipt] : shown_) {
    const State state = receipt.Look();
    if (state == State::kOpened) continue;
    if (state == State::kFailed) {
      return Fail(Code::kSystem, "{} exited with 0, but a read of {} had failed", Quoted(program),
                  Quoted(name));
    }
    return Fail(
        Code::kSystem,
        "{} exited with 0, but the file of {} was {} (that file has no values of its own: "
        "to keep them, copy it with nccopy)",
        Quoted(program), Quoted(name),
        state == State::kCopied ? "copied or moved" : "not opened through a shared netCDF library");
  }
  return {};
}

}  // namespace sluice::cli

#include "layer/process.h"

#include <unistd.h>

#include <cstdio>
#include <ranges>

#include "client/archive_calls.h"
#include "core/streams/portable.h"
#include "dataset/cluster_name.h"

namespace sluice::netcdf {
namespace {

std::optional<LaunchFolder> FolderInEnvironment() {
  for (const char* const variable : kLaunchVariables) {
    const char* const path = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
    if (path != nullptr && *path != '\0') return LaunchFolder(path);
  }
  return std::nullopt;
}

}  // namespace

void Say(const std::string& line) { std::fputs(("sluice: " + line + "\n").c_str(), stderr); }

Process::Process(LaunchFolder folder, Settings settings)
    : folder_(std::move(folder)), settings_(std::move(settings)), pid_(::getpid()) {}

Result<Process*> Process::This() {
  static Process* process = nullptr;
  if (process != nullptr && process->IsThis()) return process;
  const std::optional<LaunchFolder> folder = FolderInEnvironment();
  if (!folder) return nullptr;
  return folder->ReadSettings().map(
      [&](Settings settings) { return process = new Process(*folder, std::move(settings)); });
}

void Process::SpoilLaunch() {
  if (const std::optional<LaunchFolder> folder = FolderInEnvironment()) folder->Spoil();
}

bool Process::IsThis() const { return pid_ == ::getpid(); }

Status Process::GiveLifeSign() {
  if (life_sign_) return {};
  return LifeSign::Of(*this).map([&](LifeSign sign) { life_sign_ = std::move(sign); });
}

Result<const Client*> Process::Connected() {
  if (client_) return &*client_;
  return Client::Connect({.cluster_file = settings_.cluster_file,
                          .connect_timeout = settings_.patience,
                          .on_obstacle = [](const Error& error) { Say(error.message); }})
      .map([&](Client client) -> const Client* { return &client_.emplace(std::move(client)); });
}

Result<std::string> Process::ClusterName() {
  if (!settings_.cluster.empty()) return settings_.cluster;
  return Connected()
      .and_then([&](const Client* client) {
        return dataset::AskClusterName(*client, settings_.patience);
      })
      .map([&](const std::string& name) { return settings_.cluster = name; });
}

Status Process::CheckSomeoneReads(std::span<const std::string> streams) {
  const Result<const Client*> client = Connected();
  if (!client) return Fail(client.error());
  if (!settings_.consumers.empty()) return {};
  for (const std::string& stream : streams) {
    const auto image = client::ArchiveCalls(**client).Read({stream}, settings_.patience);
    if (!image) return Fail(image.error());
    if (image->record.empty()) continue;
    const Result<core::Stream> record = core::OpenRecord(image->record);
    if (!record) return Fail(record.error());
    for (const auto& group : std::views::values(record->subscriptions.groups)) {
      const Subscription& terms = group.terms;
      const bool takes_all = !terms.max_lag && terms.every == 1 && terms.arrays.empty();
      if (takes_all && group.first <= image->end) return {};
    }
  }
  return Fail(Code::kInvalidArgument,
              "nobody is due to read all of its records. Give `sluice run` --archive DIR or "
              "--consumers GROUP, or first run, with no options: sluice subscribe {} GROUP",
              ShellWord(streams.front()));
}

void Process::Tell(const Remark& remark) const {
  if (const Status added = folder_.Tell(name_, remark); !added) Say(added.error().message);
}

void Process::TellOfFailure(std::string_view topic, const std::string& path,
                            std::string text) const {
  folder_.Spoil();
  const Rule* const rule = settings_.RuleFor(path);
  Tell({fmt::format("failure {} {}", topic, path), path, rule != nullptr ? rule->pattern : "",
        Remark::Weight::kFailure, std::move(text)});
}

void Process::GoOn() { channels_.Confirm(); }

void Process::End(bool has_succeeded) {
  has_succeeded_ = has_succeeded;
  channels_.End(has_succeeded);
  kept_files_.DigestAll();
}

}  // namespace sluice::netcdf

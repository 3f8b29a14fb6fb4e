// An archive's hold on its consumer group, in the ledger.
//
// It binds the group to one folder, so that no other archive releases the steps which that is due.
// And it is a lease, which keeps a second process out of the folder where locks do not span hosts.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "archive/series/stream_view.h"

namespace sluice::archive {

class Tenure {
 public:
  Tenure(const std::filesystem::path& folder, std::uint64_t folder_id, std::string stream,
         std::string group, const Options& options, const Connected& connected);

  // Waits until no other process has the group or the folder, or the group is bound to another
  // folder and may not be moved. Gives the stream as it is then. It changes nothing.
  [[nodiscard]] Result<StreamView> AwaitVacancy(bool may_move) const;
  // Whether the group's last archive had another folder.
  [[nodiscard]] bool WasElsewhere(const StreamView& view) const;

  // `view` is from AwaitVacancy. The lease is renewed until Leave.
  [[nodiscard]] Status Begin(const StreamView& view, bool may_move);
  // Fails if another process has the group now, and waits while that is not known.
  [[nodiscard]] Status Check();
  // If the cluster does not hear this, the lease lapses and the group stays bound.
  void Leave(bool binds);

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] bool IsOfOtherFolder(const core::GroupClaim& other) const;
  [[nodiscard]] bool HasEnded(const core::GroupClaim& other) const;
  [[nodiscard]] wire::ClaimImage RivalIn(const StreamView& view) const;
  [[nodiscard]] Status Renew(const Client& client, Timeout timeout);
  void KeepRenewing(const std::stop_token& stop);

  const std::string stream_;
  const std::string group_;
  const Options& options_;
  const Connected& connected_;
  std::optional<Client> own_client_;  // An interrupt must not keep it from leaving.

  std::mutex mutex_;
  core::GroupClaim claim_;
  std::uint64_t seen_beat_ = 0;
  Clock::time_point sure_until_;
  std::condition_variable_any stopped_;
  std::jthread renewer_;
};

}  // namespace sluice::archive

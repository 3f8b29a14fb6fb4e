// The calls that only an export, an import, the command or the ADIOS2 engine makes.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/lists/covering.h"
#include "sluice/client.h"
#include "wire/commands.h"
#include "wire/export_messages.h"
#include "wire/history_messages.h"

namespace sluice::client {

class ArchiveCalls {
 public:
  explicit ArchiveCalls(const Client& client) : driver_(client.driver_) {}

  // Each step in the answer has its fingerprint.
  [[nodiscard]] Result<wire::StreamImage> Read(wire::ReadStream request, Timeout timeout) const;
  // As Session's.
  [[nodiscard]] static Result<std::vector<Covering>> CoveringsFrom(const OpenStep& step,
                                                                   std::uint32_t first,
                                                                   std::size_t most,
                                                                   Timeout timeout);
  [[nodiscard]] Result<wire::StreamHistory> History(wire::ReadHistory request,
                                                    Timeout timeout) const;
  // As Client::GetStatus, but hasty: see wire::Survey.
  [[nodiscard]] Result<ClusterStatus> Glance(Timeout timeout) const;
  [[nodiscard]] Result<wire::StreamListing> List(wire::ListStreams request, Timeout timeout) const;
  [[nodiscard]] Result<core::Life> LifeOf(const std::string& stream, Timeout timeout) const;
  // A hash of the values of its fixed arrays, but for the shared ones.
  [[nodiscard]] static std::uint64_t FixedSumOf(const OpenStep& step);
  // That of the step, for a writer whose last put was to it, and has ended. 0 if it is not known.
  [[nodiscard]] static std::uint64_t FingerprintOf(const Writer& writer, Step step);
  // Gives a call that does as PutBack. It keeps neither the step's pin nor its client alive.
  [[nodiscard]] static std::function<void()> LaterPutBack(const OpenStep& step);
  // Whether its stream has been rewound since the step was opened.
  [[nodiscard]] Result<bool> RewoundSince(const OpenStep& step, Timeout timeout) const;
  // Gives the stream's epoch afterwards. It does not wait for room.
  [[nodiscard]] Result<core::Epoch> Import(const std::string& stream, core::Epoch epoch,
                                           wire::Import::Action action, Timeout timeout) const;
  [[nodiscard]] Status Import(wire::ImportDormant dormant, Timeout timeout) const;
  // As Client's, with all that their commands can say.
  [[nodiscard]] Result<Step> Subscribe(const std::string& stream, const wire::JoinStream& join,
                                       Timeout timeout) const;
  [[nodiscard]] Status SetQuota(const wire::SetQuota& set, Timeout timeout) const;
  // As Client::Rewind, but the stream's image shows by the token whether it has taken effect.
  [[nodiscard]] Status Rewind(const std::string& stream, const wire::Rewind& rewind,
                              Timeout timeout) const;
  // In the client's attempt. See wire::Mark.
  [[nodiscard]] Status Mark(const std::string& stream, const wire::Mark& mark,
                            Timeout timeout) const;
  // In whatever attempt.
  [[nodiscard]] Status Claim(const std::string& stream, const wire::ClaimGroup& claim,
                             Timeout timeout) const;
  // It takes no rank from the stream's own writers, and is neither closed nor detached.
  [[nodiscard]] Writer WriterWithoutLease(const std::string& stream, core::Epoch epoch,
                                          Rank participant) const;
  // The same in the client's attempt. Its run has only a name that the user has given.
  [[nodiscard]] Result<Writer> OpenWithoutLease(const std::string& stream, Rank participant,
                                                const WriterOptions& options,
                                                Timeout timeout) const;
  // For a writer that has no call running, and whose last put was to that step. It gives the step
  // its part of the fixed arrays, and is not late for it while it lives and puts nothing more.
  // With the result, any process of its run can seal the step for it.
  [[nodiscard]] static Result<std::uint64_t> Withhold(Writer& writer, Step step, Timeout timeout);
  [[nodiscard]] Status SealWithheld(const std::string& stream, Rank participant,
                                    const std::string& run, Step step, std::uint64_t fixed,
                                    Timeout timeout) const;
  struct Caller {
    bool of_script = false;     // It has a new reader for each of its commands.
    std::uint64_t archive = 0;  // Its folder's id.
    bool may_share_job = true;  // With the stream's writers. See core::Resume.
  };
  [[nodiscard]] Result<Reader> OpenReader(std::string stream, core::Consumer consumer,
                                          const ReaderOptions& options, const Caller& caller) const;
  // Before the worker's first call. It ends at news, which `sluice confirm` then takes for it.
  static void WorkForScript(const Reader& worker);
  // As Client::Declare, and says the stream's first step.
  [[nodiscard]] Status Declare(const std::string& stream, Step step, const Declaration& declaration,
                               std::optional<Step> first_step, Timeout timeout) const;

  // Its program has closed it. See client/closed_clients.h.
  void NoteClosed() const;

  // The client's later readers of the group state this size, as if it had subscribed with it.
  void StateRanks(const std::string& stream, const std::string& group, std::uint32_t ranks) const;

 private:
  std::shared_ptr<Driver> driver_;
};

}  // namespace sluice::client

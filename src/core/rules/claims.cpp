#include "core/rules/claims.h"

#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostClaims = 2 * kMaxSubscriptions;

Status MakeRoomForClaim(StreamContext& context) {
  Stream& stream = context.stream;
  if (stream.claims.size() < kMostClaims) return {};
  const auto is_spare = [&](const auto& entry) {
    return entry.second.pid == 0 && !stream.subscriptions.groups.contains(entry.first);
  };
  if (std::erase_if(stream.claims, is_spare) > 0) return {};
  return Fail(Code::kTooLarge, "stream {} has {} archives, which is the limit",
              Quoted(context.name), kMostClaims);
}

}  // namespace

Status Apply(StreamContext& context, const ClaimGroup& command) {
  const auto& [group, claim, seen_beat] = command;
  if (Status named = CheckName("consumer group", group); !named) return named;
  if (claim.path.size() > GroupClaim::kMaxPathBytes) {
    return Fail(Code::kTooLarge, "a claim's path can have {} bytes", GroupClaim::kMaxPathBytes);
  }
  const auto found = context.stream.claims.find(group);
  if (found == context.stream.claims.end()) {
    return MakeRoomForClaim(context).map(
        [&] { context.stream.claims.emplace(command.group, command.claim); });
  }
  GroupClaim& standing = found->second;
  // An import may have brought it since the caller looked.
  if (standing.process == 0 && (!standing.binds || standing.folder == claim.folder)) {
    standing = claim;
    return {};
  }
  if (standing.process != claim.process && standing.beat > seen_beat) {
    return Fail(Code::kConflict, "another archive has taken group {} of stream {}, for {}",
                Quoted(group), Quoted(context.name), Quoted(standing.path));
  }
  if (claim.beat > standing.beat) standing = claim;
  return {};
}

}  // namespace sluice::core

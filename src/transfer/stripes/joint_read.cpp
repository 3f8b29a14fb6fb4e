#include "transfer/stripes/joint_read.h"

namespace sluice::transfer {
namespace {

constexpr std::size_t kLeastJoined = 2;
// A read of which fewer would fit one request gains little by sharing it.
constexpr std::size_t kLeastThatFit = 4;
// The reply stays in the caches of both ends.
constexpr std::uint64_t kMostJointBytes = 256 * kKiB;
// Copying this much costs the node less than a request does.
constexpr std::uint64_t kMostDenseBytes = 4 * kBlockBytes;

}  // namespace

bool Joinable(const FragmentRead& read) {
  return (read.hull_bytes <= kMostDenseBytes || read.Thin()) &&
         read.selected_bytes <= kMostJointBytes / kLeastThatFit &&
         read.RequestBytes() <= wire::kMaxDataHeadBytes / kLeastThatFit;
}

ReadBundles::Bundle TakeJoint(ReadBundles::Bundle& bundle, bool packed) {
  ReadBundles::Bundle joint;
  if (bundle.size() < kLeastJoined) return joint;
  std::uint64_t reply_bytes = 0;
  std::uint64_t request_bytes = 0;
  for (auto next = bundle.begin(); next != bundle.end();) {
    const auto read = next++;
    if (read->packed() != packed || !Joinable(*read)) continue;
    reply_bytes += read->selected_bytes;
    request_bytes += read->RequestBytes();
    if (reply_bytes > kMostJointBytes || request_bytes > wire::kMaxDataHeadBytes) break;
    joint.splice(joint.end(), bundle, read);
  }
  if (joint.size() < kLeastJoined) bundle.splice(bundle.begin(), joint);
  return joint;
}

wire::ReadSelection JointSelection(Generation generation, const ReadBundles::Bundle& reads) {
  wire::ReadSelection joint;
  joint.packed = reads.front().packed();
  joint.parts.reserve(reads.size());
  joint.further.reserve(reads.size());
  for (const FragmentRead& read : reads) {
    if (&read == &reads.front()) {
      joint.fragment = {generation, read.placement->put, read.fragment};
    } else {
      joint.further.push_back(
          {read.placement->put, read.fragment, static_cast<std::uint32_t>(joint.parts.size())});
    }
    read.AddTo(joint);
  }
  return joint;
}

void CopyFromJoint(const ReadBundles::Bundle& reads, ByteView selection) {
  for (const FragmentRead& read : reads) selection = read.CopyFromSelection(selection);
}

}  // namespace sluice::transfer

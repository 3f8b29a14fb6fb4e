#include "node/health/opinion.h"

#include <algorithm>

#include <boost/container/small_vector.hpp>

#include "base/periods.h"

namespace sluice::node {
namespace {

// An answer is late if it takes this many times as long as the peers' do, and this much more.
constexpr int kLateFactor = 3;
constexpr Duration kLateMargin = 2ms;
constexpr int kRoundsInMean = 16;

// A late round adds this much evidence, and a prompt one takes 1 away. So it mounts up for a node
// that is late in over a fifth of the rounds, and the sooner the worse the node is.
constexpr int kLateEvidence = 4;
constexpr int kEnoughEvidence = 6 * kLateEvidence;

// A node is silent after this many times the longest wait for its peers.
constexpr int kSilenceFactor = 3;

// Of two in the middle, the longer.
template <class Measure>
Duration MedianOf(Opinion::Peers peers, Measure measure) {
  boost::container::small_vector<Duration, 8> values;
  for (const Opinion* peer : peers) values.push_back(measure(*peer));
  std::ranges::sort(values);
  return values[values.size() / 2];
}

}  // namespace

void Opinion::Note(Duration wait, bool answered, Instant now) {
  wait_ = wait;
  answered_ = answered;
  if (answered) last_answer_ = wait;
  peak_.Note(wait, now);
}

void Opinion::JudgeSpeed(Peers peers) {
  // A ping that is under way has, on average, taken only half of what it will.
  mean_ += (std::max(wait_, last_answer_) - mean_) / kRoundsInMean;
  bool late = false;
  if (!peers.empty()) {
    usual_ = MedianOf(peers, [](const Opinion& peer) { return std::max(peer.mean_, peer.wait_); });
    late = wait_ > kLateFactor * usual_ + kLateMargin;
  }
  evidence_ = std::clamp(evidence_ + (late ? kLateEvidence : -1), 0, kEnoughEvidence);
  slow_ = evidence_ == kEnoughEvidence || (slow_ && evidence_ > 0);
}

void Opinion::JudgeSilence(Peers peers, Instant now) {
  const auto peak = [now](const Opinion& peer) { return peer.peak_.At(now); };
  silent_ = !answered_ && !peers.empty() &&
            wait_ >= std::max(kLeastSilence, kSilenceFactor * MedianOf(peers, peak));
}

}  // namespace sluice::node

// The number of ranks with which a client has subscribed each group. Its readers state that as the
// size of their job. Any thread may use it.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>

namespace sluice::client {

class SubscribedRanks {
 public:
  void Note(std::string_view stream, std::string_view group, std::uint32_t ranks) {
    const std::scoped_lock lock(mutex_);
    ranks_[Key(stream, group)] = ranks;
  }
  void Forget(std::string_view stream, std::string_view group) {
    const std::scoped_lock lock(mutex_);
    ranks_.erase(Key(stream, group));
  }
  // 0 if it has not subscribed the group.
  [[nodiscard]] std::uint32_t Of(std::string_view stream, std::string_view group) const {
    const std::scoped_lock lock(mutex_);
    const auto found = ranks_.find(Key(stream, group));
    return found != ranks_.end() ? found->second : 0;
  }

 private:
  using Key = std::pair<std::string, std::string>;

  mutable std::mutex mutex_;
  std::map<Key, std::uint32_t> ranks_;
};

}  // namespace sluice::client

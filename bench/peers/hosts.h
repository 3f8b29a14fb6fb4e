// The machines that a job's ranks are spread over.
#pragma once

#include <vector>

namespace peers {

// From HOSTS, HOST_INDEX and COORDINATOR, which is the name of host 0. Without HOSTS there is one.
class Hosts {
 public:
  // Returns once all are connected.
  Hosts();

  [[nodiscard]] int count() const { return count_; }
  [[nodiscard]] int index() const { return index_; }
  // A barrier, for one process of each host. Returns the largest figure that any gave.
  [[nodiscard]] double Most(double figure) const;

 private:
  int count_ = 1;
  int index_ = 0;
  std::vector<int> sockets_;
};

}  // namespace peers

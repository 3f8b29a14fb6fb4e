// Nodes that run, and that others cannot call, as when they are behind NAT or a firewall. Such a
// node is only silent to the rest of the cluster, so the cause is told to it and to the operator.
#pragma once

#include <map>
#include <string>

#include "node/self.h"

namespace sluice::node {

class Obstacles {
 public:
  explicit Obstacles(const Self& self) : self_(self) {}

  // Each is forgotten unless it is repeated within a few seconds.
  void NoteControlPort(NodeId node, const Address& address, const std::string& failure);
  void NoteDataPort(NodeId node, const Address& address);
  // What another node has noted of this one.
  void NoteOwn(std::string words);

  // Empty if there is none.
  [[nodiscard]] std::string Before(NodeId node) const;
  // A few, by node.
  [[nodiscard]] std::map<NodeId, std::string> Some() const;

 private:
  struct Obstacle {
    std::string words;
    Instant until;
  };

  void Note(NodeId node, std::string words);

  const Self& self_;
  std::map<NodeId, Obstacle> obstacles_;
  Pace own_warnings_;
  Pace warnings_;
};

}  // namespace sluice::node

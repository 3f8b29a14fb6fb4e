// Which node each one deals with in place of the leader. Entries come down this tree, and all that
// is meant for the leader goes up it.
//
// It is a tree of failure domains, each with a tree of its own nodes under its highest one, so an
// entry enters each machine once. It grows from the highest ids, since the lowest start as voters.
// An upstream always has a higher id, so there is no cycle even while the nodes' views differ.
#pragma once

#include <vector>

#include "core/records/overview.h"
#include "wire/shunning.h"

namespace sluice::node {

struct TreeShape {
  std::size_t flat_nodes = 16;  // Up to this many all deal with the leader itself.
  std::size_t fan_out = 6;
};

class Tree {
 public:
  // Founders that `state` does not list yet count as domains of their own. Shunned nodes relay for
  // no other.
  Tree(const core::Overview& state, std::size_t founders, TreeShape shape,
       const wire::Shunning& shunning);

  [[nodiscard]] bool flat() const { return places_.empty(); }
  // The upstream of `node` once `detours` others have failed it. kNoNode stands for the leader.
  [[nodiscard]] NodeId Above(NodeId node, std::uint64_t detours = 0) const;

  // The next number of detours that puts the node below another of the tree's top nodes.
  [[nodiscard]] std::uint64_t DetourOffBranch(NodeId node, std::uint64_t detours) const;

 private:
  struct Place {
    NodeId parent = kNoNode;
    std::size_t detour_choices = 0;  // It may go to this many of the first heads.
    bool avoided = false;
  };

  std::vector<Place> places_;  // by node
  std::vector<NodeId> heads_;  // Each domain's highest node, from the highest down.
};

}  // namespace sluice::node

// A cut that is made from all of a step's tables takes as much memory as they do. So of the gets
// that need one at the same time, one makes it, and the others wait.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "client/lists/known_cuts.h"
#include "client/waiting/tries.h"

namespace sluice::client {

class CutTurn {
 public:
  using Lines = std::map<Digest, std::list<CutTurn*>>;  // By cut. Each one's first is making it.

  // `lines` and `tries` outlive it. `step` tells the get's step from others that are cut alike.
  CutTurn(io::Loop& loop, Lines& lines, Tries& tries, const Digest& cut, const Digest& step);
  CutTurn(const CutTurn&) = delete;
  CutTurn& operator=(const CutTurn&) = delete;
  ~CutTurn();

  // The cut that another get has made. Null if this one is to make it, since the others have failed
  // or there are none.
  io::Coroutine<std::shared_ptr<KnownCut>> Await();
  void Share(const std::shared_ptr<KnownCut>& made);

 private:
  void Wake() const;

  io::Loop& loop_;
  Lines& lines_;
  Tries& tries_;
  Digest step_;
  Lines::iterator line_;
  std::list<CutTurn*>::iterator place_;
  std::shared_ptr<KnownCut> given_;
  std::function<void(bool)> wake_;
};

}  // namespace sluice::client

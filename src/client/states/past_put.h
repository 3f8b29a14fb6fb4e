// What a writer keeps of its last put, since a model puts the same boxes from the same memory in
// every step. Comparing many pieces costs a fraction of checking, arranging and packing them.
#pragma once

#include "client/lists/table.h"

namespace sluice::client {

class PastPut {
 public:
  using Contents = std::shared_ptr<const PutContents>;

  // Null unless these are the last put's pieces, for the same declaration.
  [[nodiscard]] Contents Find(const Schema& schema, const std::vector<Source>& pieces) const;
  // It keeps nothing of a put with few pieces, with very many, or with an index list.
  void Keep(const Schema& schema, std::vector<Source> pieces, Contents contents);

 private:
  Digest declaration_;
  std::vector<Source> pieces_;
  Contents contents_;
};

}  // namespace sluice::client

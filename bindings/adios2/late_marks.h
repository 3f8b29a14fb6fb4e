// Finds a mark whose attribute comes too late: after a step that may have held it was rounded.
#pragma once

#include <map>
#include <string>

#include "catalog.h"
#include "extremes.h"
#include "settings.h"

namespace sluice::adios {

class LateMarks {
 public:
  // Throws if the catalog's attributes name such a mark.
  void Check(const Catalog& catalog, const Settings& settings) const;
  // For a step that is about to be put.
  void Note(const Header& header, const Settings& settings);

 private:
  struct Rounded {
    Variable variable;
    ArraySpec array;                    // As it was last declared.
    Range range{kInfinity, kInfinity};  // Of all that was stored.
  };

  std::map<std::string, Rounded> rounded_;
};

}  // namespace sluice::adios

// One rank of an ADIOS2 writer. It gathers a step's blocks, and puts them all at the step's end.
#pragma once

#include <map>

#include "catalog.h"
#include "ranks.h"
#include "settings.h"
#include "sluice/client.h"

namespace sluice::adios {

// The constructor, EndStep and Close are collective.
class StepWriter {
 public:
  StepWriter(const Client& client, const std::string& stream, Ranks ranks, Settings settings);

  [[nodiscard]] Step step() const { return step_; }
  [[nodiscard]] bool in_step() const { return in_step_; }

  void BeginStep();
  // `data` is borrowed until CopyBorrowed or EndStep, unless `copy` is set.
  void Put(Variable variable, Box box, const Box& larger_memory, const void* data, bool copy);
  void CopyBorrowed();
  void EndStep(std::vector<Attribute> attributes);
  void Close();

 private:
  struct Held {
    Box box;
    const std::byte* data = nullptr;
    std::vector<std::int64_t> strides;
    Bytes copy{};
    Extremes extremes{};
  };
  struct Written {
    Variable variable;
    std::vector<Held> blocks{};
  };

  [[nodiscard]] Catalog Agree(Catalog mine) const;
  // Also drops each copy but one of a variable that several ranks put whole.
  [[nodiscard]] std::vector<Extremes> Survey(const Catalog& catalog);
  [[nodiscard]] Bytes DescribeBlocks(const Catalog& catalog);
  [[nodiscard]] std::vector<Held>& BlocksOf(const Variable& variable) {
    return written_[variable.name].blocks;
  }

  Ranks ranks_;
  Settings settings_;
  Writer writer_;
  Step step_;
  bool in_step_ = false;
  std::map<std::string, Written> written_;
};

}  // namespace sluice::adios

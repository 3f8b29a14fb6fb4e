// One rank of an ADIOS2 writer. It gathers a step's blocks, and puts them all at the step's end.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "catalog.h"
#include "client/packed_pieces.h"
#include "extremes.h"
#include "patience.h"
#include "ranks.h"
#include "runs.h"
#include "settings.h"
#include "sluice/client.h"

namespace sluice::adios {

// The constructor, EndStep and Close are collective.
class StepWriter {
 public:
  StepWriter(std::string stream, bool appends, Ranks ranks, Settings settings);

  [[nodiscard]] Step step() const { return run_.step; }
  [[nodiscard]] bool in_step() const { return began_ || !written_.empty(); }

  void BeginStep();
  // `data` is borrowed until CopyBorrowed or EndStep, unless `copy` is set.
  void Put(Variable variable, Box box, const Box& larger_memory, const void* data, bool copy);
  // The program may go on after the exception, and must not get zeros in place of that block.
  void NoteFailedPut() { may_be_partial_ = true; }
  void CopyBorrowed();
  // Gives each global array of the step another shape.
  void Reshape(const std::function<Dims(const Variable&)>& shape_of);
  // Before a step ends, so that a misspelt name in KeepBits is found before anything is rounded.
  void NoteVariables(const std::function<bool(const std::string&)>& is_defined);
  void EndStep(std::vector<Attribute> attributes);
  // Ends the step if any rank is in one. A program without variables gets one for its attributes.
  // One with variables may yet append its first output, so it leaves them as the stream's own.
  // After a step that could not be put, it does not end the stream.
  void Close(const std::vector<Attribute>& attributes, bool has_variables);

 private:
  struct Held {
    Box box;
    const std::byte* data = nullptr;
    std::vector<std::int64_t> strides;
    Bytes copy{};
    std::optional<Range> packed{};  // If `data` names one of `packed_`, the range of its values.
    Extremes extremes{};
    bool sent = true;  // If not, another block has its box. It is still listed, as with BP5.
  };
  struct Written {
    Variable variable;
    std::vector<Held> blocks{};
  };

  void CheckNotTorn() const;
  // Ends the loan of the block's memory.
  void Keep(const Variable& variable, Held& block);
  [[nodiscard]] Bytes ValuesOf(const Variable& variable, const Held& block) const;
  void Send(std::vector<Attribute> attributes);
  // Collective.
  void LeaveAttributes(const std::vector<Attribute>& attributes);
  void ResumeLateMarks();
  // These four are collective. `elements` are those that all ranks have put, by variable.
  void CheckNoNewHoles(const Catalog& catalog, std::span<const std::uint64_t> elements);
  void CheckNoneIsLeftOut(const Catalog& catalog);
  void CheckExemptions(const Catalog& catalog);
  void CheckNoLateMarks(const Header& header);
  [[nodiscard]] Catalog Agree(Catalog mine) const;
  // Also leaves only the lowest rank to send a variable that several ranks put whole.
  [[nodiscard]] std::vector<Extremes> Survey(const Catalog& catalog);
  // Collective. Refuses the arrays unless all that put them whole put the same.
  void CheckAlike(const std::vector<const Variable*>& arrays);
  [[nodiscard]] Bytes DescribeBlocks(const Catalog& catalog);
  [[nodiscard]] std::vector<Held>& BlocksOf(const Variable& variable) {
    return written_[variable.name].blocks;
  }

  std::string stream_;
  Ranks ranks_;
  Settings settings_;
  Run run_;
  Patience patience_;
  Writer writer_;
  bool began_ = false;  // By BeginStep, which all ranks call. A put also begins a step.
  bool has_sent_ = false;
  bool may_be_partial_ = false;  // This rank has not said that the step has all that it should.
  bool skips_end_ = false;       // It has gone from BeginStep to Close.
  // The exemptions that no variable is yet known to have, and whether this rank has defined one.
  std::map<std::string, bool> exemptions_;
  std::map<std::string, Written> written_;
  client::PackedPieces packed_;
  std::map<std::string, Attribute> own_attributes_;  // As this rank last had them.
  std::map<std::string, Attribute> attributes_;      // As any rank last set them.
};

}  // namespace sluice::adios

// One rank of an ADIOS2 reader. All of a program's ranks are one consumer, so that the writer need
// not know how many there are: rank 0 picks each step, and releases it once all are done.
#pragma once

#include <functional>
#include <map>

#include "catalog.h"
#include "ranks.h"
#include "settings.h"
#include "sluice/client.h"
#include "step_finder.h"
#include "unmet_reads.h"

namespace sluice::adios {

// BeginStep and EndStep are collective. If either cannot read on some rank, it throws on all, and
// the next BeginStep gives the step again. The rest need a step.
class StepReader {
 public:
  struct Found : Block {
    std::uint32_t writer = 0;
    std::uint64_t first = 0;  // Where a local block begins in its array.
  };

  StepReader(const std::string& stream, Ranks ranks, const Settings& settings);

  [[nodiscard]] Step step() const { return step_; }
  [[nodiscard]] bool in_step() const { return open_ || has_only_attributes_; }
  [[nodiscard]] const Header& header() const { return header_; }
  // As the last BeginStep was told, also at the end of the stream.
  [[nodiscard]] const std::vector<StepRange>& skipped() const { return skipped_; }

  // `show` hands the step to the program, and may fail as the rest may.
  [[nodiscard]] adios2::StepStatus BeginStep(Timeout timeout, const std::function<void()>& show);
  // The variable's place in the header.
  [[nodiscard]] std::size_t Find(const std::string& name) const;
  // The same for BlocksOf. Once that has been called in a step, it works until the next one.
  [[nodiscard]] std::size_t FindBlocks(const std::string& name) const;
  // As its Sluice array has it.
  [[nodiscard]] const Dims& ShapeOf(std::size_t variable) const { return shapes_[variable]; }
  // Of a global value.
  [[nodiscard]] const std::string& ValueOf(std::size_t variable) const { return values_[variable]; }
  [[nodiscard]] const std::vector<Found>& BlocksOf(std::size_t variable);
  // For a program that asks for them.
  void FetchBlocks(std::size_t variable);
  // A get of the program's, which `get` makes, with ValueOf or Get. `now` is for a Sync one.
  void Read(std::size_t variable, const Wanted& wanted, bool now, const std::function<void()>& get);
  // Of an array. `data` is filled by PerformGets or EndStep at the latest.
  void Get(std::size_t variable, const Wanted& wanted, void* data);
  void PerformGets();
  // It keeps the step unless every rank has had all that it asked for.
  void EndStep();
  // A step that is open stays for the group's next run.
  void Close();

 private:
  // These three are collective. Rank 0 opens the step that it chooses.
  [[nodiscard]] adios2::StepStatus Choose(Timeout timeout, std::uint64_t& fingerprint);
  void TakeAttributesAlone(ByteView catalog);
  void ReadHeader(const Result<OpenStep>& step);
  // Leaves the step, if there is one, without releasing it.
  void PutBack();
  [[nodiscard]] Status PayRelease(Timeout timeout);
  void FetchTargets();
  // Leaves out the global values that nobody put.
  void ReadValues();
  [[nodiscard]] Status Fetch(std::span<const Target> targets) const;
  // As with BP5, the holes of a global array that the plugin put leave the reader's memory alone.
  [[nodiscard]] bool SkipsHolesOf(const std::string& array) const;
  // Adds the parts of the target that were put. It may fill the others with zeros.
  void AddAroundHoles(const Target& target, bool zeroes, std::vector<Target>& parts);
  [[nodiscard]] std::vector<std::vector<Found>> ReadBlocks() const;
  // For a step that the plugin did not put.
  void CorrectBlocks(std::size_t variable, std::vector<Found>& blocks) const;
  [[nodiscard]] const ArraySpec* SpecOf(std::string_view array) const;
  [[nodiscard]] std::optional<Bytes> ReadBytes(std::string_view array) const;
  void GetFromLocal(const Variable& variable, const Found& block, const Box& box,
                    const Box& larger_memory, void* data);

  std::string stream_;
  Ranks ranks_;
  StepFinder finder_;
  Absence absence_;
  bool wants_extremes_;

  Step step_ = 0;
  std::vector<StepRange> skipped_;
  std::optional<OpenStep> open_;
  bool has_only_attributes_ = false;  // The step is no Sluice step, but what its stream was left.
  std::optional<OpenStep> owed_;      // It has ended, but its release has not succeeded.
  bool dropped_gets_ = false;
  UnmetReads unmet_;
  Header header_;
  bool is_own_step_ = false;
  bool may_have_holes_ = false;
  std::vector<Variable> carried_;  // Those of the stored header, by which blocks are numbered.
  std::map<std::string_view, const ArraySpec*> arrays_;  // Of the open step.
  std::map<std::string, std::vector<Box>> holes_;
  std::map<std::string, std::size_t> places_;
  std::vector<Dims> shapes_;
  std::vector<std::string> values_;
  std::optional<std::vector<std::vector<Found>>> blocks_;
  std::vector<Target> targets_;
};

}  // namespace sluice::adios

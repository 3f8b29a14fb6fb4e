// What a File does only if several ranks share it. Each is told of all writes, so all come to the
// same decisions, and they agree on every outcome that could differ.
#include "layer/file.h"

namespace sluice::netcdf {

void File::NoteFixedWrite() {
  if (shares_) shares_->NoteFixedWrite();
}

Status File::Agreed(const Status& own) const { return shares_ ? shares_->team().Agree(own) : own; }

Status File::Settle() {
  if (place_.access() == Place::Access::kRead) return {};
  return Exchange().and_then([&] { return Advance(Occasion::kWrite); });
}

Status File::Fill(std::uint64_t index, std::size_t id) {
  if (Status told = Exchange(); !told) return told;
  if (index < next_ && outlet_->IsUnderWay()) return Fail(LateWrite(index, id));
  if (!open_.empty() && index > open_.rbegin()->first) {
    if (Status sent = Advance(Occasion::kNextBegins); !sent) return sent;
  }
  return Begun(index).and_then([&](const Record* record) -> Status {
    if (!(*record)[id].touched()) return {};
    return Fail(Refuse({Code::kConflict, fmt::format("{} is filled after it was written",
                                                     Quoted(header_.variables[id].name))}));
  });
}

Status File::Exchange() {
  if (Status fresh = Refresh(); !fresh || !shares_) return fresh;
  const Result<Shares::News> news = shares_->Exchange(header_);
  if (!news) return Break(news.error());
  untold_end_ = 0;
  was_written_ = was_written_ || news->has_fixed || !news->writes.empty();
  if (news->has_fixed) {
    if (IsOneStep() && first_step_) {
      return Break({Code::kConflict, "it is written to after it has left as one step"});
    }
    must_reload_ = true;
    is_kept_ = false;
  }
  for (const SharedWrite& write : news->writes) {
    if (!open_.empty() && write.record > open_.rbegin()->first) {
      if (Status sent = Advance(Occasion::kNextBegins); !sent) return sent;
    }
    const Variable& variable = header_.variables[write.variable];
    Status noted;
    if (!Shares::IsSpread(variable)) {
      noted = WriteRecord(write.record, write.variable, {write.start, write.count, write.stride},
                          {write.values.data(), variable.dtype})
                  .map([](bool) {});
    } else if (write.record < next_ && outlet_->IsUnderWay()) {
      noted = Fail(LateWrite(write.record, write.variable));
    } else {
      noted = Begun(write.record).map([&](Record* record) {
        (*record)[write.variable].Mark(write.elements, write.is_whole);
      });
    }
    if (!noted) return Break(noted.error());
  }
  return {};
}

Status File::ReloadFixed() {
  if (!shares_ || !std::exchange(must_reload_, false)) return {};
  // A put may still be reading the old values.
  const Status flushed = has_begun_ ? outlet_->Flush() : Status();
  Status loaded = skeleton_.Sync();
  if (loaded = Agreed(flushed ? loaded : flushed); !loaded) return loaded;
  for (std::size_t id = 0; id < fixed_.size(); ++id) {
    if (Shares::IsSpread(header_.variables[id])) continue;
    if (Status read = LoadFixed(id); !read) loaded = read;
  }
  const Result<Digest> blocks =
      Agreed(loaded).and_then([&] { return shares_->LoadBlocks(header_, skeleton_); });
  if (!blocks) return Fail(blocks.error());
  blocks_ = *blocks;
  fixed_values_.reset();
  if (frozen_ != fixed_.size() || outlet_->HasFixed(FixedValues())) return {};
  return Fail(Code::kConflict,
              "a variable without records gets other values after a step has carried it. If the "
              "program writes it late, give the rule complete = next, or close");
}

}  // namespace sluice::netcdf

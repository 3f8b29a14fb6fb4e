// Writing the records of dataset/records.h.
#pragma once

#include "dataset/records.h"

namespace sluice::archive {

using dataset::ArrayFrom;
using dataset::ArrayJson;
using dataset::AttributeFrom;
using dataset::AttributeJson;
using dataset::BytesFrom;
using dataset::ChecksumOfText;
using dataset::Damaged;
using dataset::DTypeFrom;
using dataset::Each;
using dataset::Hex;
using dataset::Json;
using dataset::kRecordFile;
using dataset::OptionalFrom;
using dataset::OptionalJson;
using dataset::ReadRecord;
using dataset::TextFrom;
using dataset::TextJson;

// A folder has one record. It is on the disk when this returns.
[[nodiscard]] Status WriteRecord(const std::filesystem::path& folder, const Json& contents);

}  // namespace sluice::archive

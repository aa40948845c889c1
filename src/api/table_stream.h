// Sends a patch table, whose parts are checked as they are read. part_stream.h says how.
// These block. `refuse` answers if the table cannot be read before anything was sent.
#pragma once

#include <vector>

#include "api/call.h"

namespace patchcensus {

// The Parquet file, or the range of it that the request asks for, or for HEAD only its headers.
void stream_parquet_table(const Call& call, std::vector<TablePart> parts,
                          std::function<void(const Error&)> refuse);

// The same rows as one chunked stream of CSV.
void stream_csv_table(const Call& call, std::vector<TablePart> parts,
                      std::function<void(const Error&)> refuse);

}  // namespace patchcensus

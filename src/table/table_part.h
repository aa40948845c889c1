// A patch table as a cluster's store holds it: one object for each row group, and a last one for
// the footer. "PAR1" and the bodies of those objects, in order, are the Parquet file.
#pragma once

#include "table/footer.h"

namespace patchcensus {

inline constexpr FormatTag table_part_tag = "PCpat006";

struct TablePart {
  std::string key;
  uint64_t checksum = 0;
  uint64_t size_bytes = 0;  // Of its body.

  // What the footer is to say about it. Once the footer is written, only the rows are kept.
  RowGroupInfo group;
};

// The list of parts, as a task's answer and a result's head carry it.
void write(Writer& out, const std::vector<TablePart>& table);
[[nodiscard]] std::vector<TablePart> read_table(Reader& in);

}  // namespace patchcensus
